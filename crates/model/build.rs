//! Writes damaged copies of the rulings' source for `tests/mutants.rs`, so that the library needs no
//! switch that weakens it.

use std::path::Path;
use std::{env, fs};

const SOURCE: &str = "../sync/src/rulings";

/// Each mutant's name, the text it replaces, and what it puts there.
const MUTANTS: [(&str, &str, &str); 8] = [
    ("no_lock", "locked == value ||", "true ||"),
    ("no_promise", "self.promise_of(self.me)", "Frame::NEVER"),
    ("no_release", "stranded && self.docket", "false && self.docket"),
    ("lowest_cut", "?.holds[seat])).max()", "?.holds[seat])).min()"),
    ("gives_up", " || complete(lost)", ""),
    ("any_height", ">= rest.len() - self.quorum + 2", ">= 1"),
    ("unbound_accepts", "_ if self.court.bound_to(self.view).is_some() => false,", ""),
    ("unbound_wishes", "court.bound_to(view).is_none() && (recovered", "(recovered"),
];

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={SOURCE}");
    let mut source = String::new();
    for module in ["agreement", "court", "seals"] {
        let text = fs::read_to_string(format!("{SOURCE}/{module}.rs"))?;
        let text = text.split("#[cfg(test)]").next().unwrap_or_default();
        source += &format!("mod {module} {{\n{text}}}\npub use {module}::*;\n");
    }
    let source = source
        .replace("crate::signing::", "skidline_sync::wire::")
        .replace("crate::", "skidline_sync::");
    let out = env::var("OUT_DIR").expect("cargo sets OUT_DIR");
    for (name, sound, damaged) in MUTANTS {
        if source.matches(sound).count() != 1 {
            println!("cargo::warning=the mutant {name} needs `{sound}` once in {SOURCE}");
        }
        fs::write(Path::new(&out).join(format!("{name}.rs")), source.replace(sound, damaged))?;
    }
    Ok(())
}
