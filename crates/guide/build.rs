//! Joins each page's Rust blocks into a program, so that the pages can't drift from the library.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let guide = blocks("../../docs/guide.md")?;
    let webrtc = blocks("../../docs/webrtc.md")?;
    // Both halves have the guide's game, and the native one its `play` too. Each has imports of its own.
    let borrowed = |count: usize| {
        let code = guide[..count].concat();
        String::from_iter(code.split_inclusive('\n').filter(|line| !line.starts_with("use ")))
    };
    fs::write(out.join("webrtc.rs"), borrowed(3) + &webrtc[0])?;
    fs::write(out.join("page.rs"), borrowed(2) + &webrtc[1])?;
    let (unranked, ranked) = guide.split_at(4);
    let guide = unranked.concat();
    // The league and the lab have the guide's game, and each a `main` of its own.
    let renamed = guide.replace("fn main(", "fn race_over_udp(");
    let lab = renamed.clone() + &blocks("../../docs/lab.md")?.concat();
    fs::write(out.join("ranked.rs"), renamed + &ranked.concat())?;
    fs::write(out.join("readme.rs"), blocks("../../README.md")?.concat())?;
    fs::write(out.join("guide.rs"), guide)?;
    fs::write(out.join("lab.rs"), lab)
}

fn blocks(page: &str) -> io::Result<Vec<String>> {
    println!("cargo::rerun-if-changed={page}");
    let page = fs::read_to_string(page)?.replace('\r', "");
    Ok(page
        .split("```")
        .filter_map(|block| block.strip_prefix("rust\n"))
        .map(String::from)
        .collect())
}
