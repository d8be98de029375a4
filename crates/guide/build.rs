//! Joins the guide's Rust blocks into one program, so that the page can't drift from the library.

use std::path::Path;
use std::{env, fs};

const GUIDE: &str = "../../docs/guide.md";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={GUIDE}");
    let page = fs::read_to_string(GUIDE)?.replace('\r', "");
    let blocks = page.split("```").filter_map(|block| block.strip_prefix("rust\n"));
    let out = env::var("OUT_DIR").expect("cargo sets OUT_DIR");
    fs::write(Path::new(&out).join("guide.rs"), String::from_iter(blocks))
}
