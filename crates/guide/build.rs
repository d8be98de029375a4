//! Joins each page's Rust blocks into a program, so that the pages can't drift from the library.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let guide = code("../../docs/guide.md")?;
    // The lab has the guide's game, and a `main` of its own.
    let lab = guide.replace("fn main(", "fn race_over_udp(") + &code("../../docs/lab.md")?;
    fs::write(out.join("guide.rs"), guide)?;
    fs::write(out.join("lab.rs"), lab)
}

fn code(page: &str) -> io::Result<String> {
    println!("cargo::rerun-if-changed={page}");
    let page = fs::read_to_string(page)?.replace('\r', "");
    Ok(page.split("```").filter_map(|block| block.strip_prefix("rust\n")).collect())
}
