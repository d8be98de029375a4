//! `cargo page`: builds the page into `target/page`, where `skidline host` and `skidline serve` look for it.
//!
//! It needs no tool but cargo, and has rustup add the wasm target. With `SKIDLINE_DEBIAN_RUST` set, Debian's
//! Rust compiles the standard library instead, for a machine that can't fetch a target.
//!
//! `cargo page -- FILE.wasm FOLDER` only writes the script that loads some other module, as the guide's tests need.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use wasm_bindgen_cli_support::Bindgen;

const WASM: &str = "wasm32-unknown-unknown";

fn main() -> Result<()> {
    if let [wasm, folder] = &Vec::from_iter(env::args_os().skip(1))[..] {
        return bind(wasm.as_ref(), folder.as_ref());
    }
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let target = env::var_os("CARGO_TARGET_DIR").map_or(here.join("../../target"), PathBuf::from);
    let (target, page) = (std::path::absolute(&target)?, target.join("page"));
    let wasm = compile(here, &target.join("wasm"))?;

    if page.exists() {
        fs::remove_dir_all(&page)?;
    }
    bind(&wasm, &page)?;
    for file in fs::read_dir(here.join("site"))? {
        let file = file?;
        fs::copy(file.path(), page.join(file.file_name()))?;
    }
    let (mut plain, mut sent) = (0, 0);
    for file in fs::read_dir(&page)?.collect::<Result<Vec<_>, _>>()? {
        let (bytes, mut packer) =
            (fs::read(file.path())?, GzEncoder::new(Vec::new(), Compression::best()));
        packer.write_all(&bytes)?;
        let packed = packer.finish()?;
        (plain, sent) = (plain + bytes.len(), sent + packed.len());
        fs::write(file.path().with_added_extension("gz"), packed)?;
    }
    let page = page.canonicalize()?;
    println!("{}: {} kB, or {} kB as it is sent", page.display(), plain / 1000, sent / 1000);
    Ok(())
}

fn bind(wasm: &Path, folder: &Path) -> Result<()> {
    let mut bindgen = Bindgen::new();
    bindgen.input_path(wasm).web(true)?.omit_default_module_path(false).out_name("skidline");
    bindgen.remove_name_section(true).remove_producers_section(true).generate(folder)
}

fn compile(package: &Path, target: &Path) -> Result<PathBuf> {
    let mut cargo;
    // This builds the page with no wasm target from rustup; there is no gain to measure. It is off since it needs
    // Debian's Rust and unstable flags. Set it where the target can't be fetched. See `journal/ports.md`.
    if env::var_os("SKIDLINE_DEBIAN_RUST").is_some() {
        cargo = Command::new("/usr/bin/cargo");
        cargo.args(["build", "-Zbuild-std=std,panic_abort"]);
        cargo.envs([("RUSTC", "/usr/bin/rustc"), ("RUSTC_BOOTSTRAP", "1")]);
        cargo.env("CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER", "wasm-ld-19");
    } else {
        // Without rustup the target may be there all the same, and cargo says so if it isn't.
        let _ = Command::new("rustup").args(["--quiet", "target", "add", WASM]).status();
        cargo = Command::new(env!("CARGO"));
        cargo.arg("build");
    }
    cargo.current_dir(package).args(["--lib", "--locked", "--profile", "page", "--target", WASM]);
    let status = cargo.arg("--target-dir").arg(target).status().context("can't run cargo")?;
    ensure!(status.success(), "the page did not compile");
    Ok(target.join(WASM).join("page/skidline_page.wasm"))
}
