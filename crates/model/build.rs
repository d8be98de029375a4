//! Writes a copy of the library's source in which `tests/mutants.rs` can damage one rule at a time,
//! so that the library needs no switch that weakens it.

use std::path::Path;
use std::{env, fs, io};

const SOURCE: &str = "../sync/src/protocol";

/// Each mutant's name, some code with `$` for an expression in it, that expression, and its stand-in.
const MUTANTS: &[[&str; 4]] = &[
    ["no_lock", "lock.is_none_or(|(&round, _)| $)", "self.is_backed(value, round)", "true"],
    ["one_lacked", "_ if $ => Fate::Dropped", "undecided.is_empty()", "undecided != jury"],
    ["own_word", "&& $\n", "had(roll, me, seat, evidence) != Some(false)", "true"],
    ["blind_trust", "self.on_trust.extend($.then_some", "count.on_trust", "false"],
    ["strike_unnoticed", "self.at(after).and($)?", "self.at(after + 1)", "None"],
    ["no_resumption", "Resume(terms) if $ =>", "self.stands_still()", "false"],
];

/// A file as an inline module, without its tests and with `children` in place of their declarations.
fn module(file: &str, children: &[&str]) -> io::Result<String> {
    let name = file.rsplit('/').next().unwrap_or(file);
    let text = fs::read_to_string(format!("{SOURCE}/{file}.rs"))?;
    let mut text = text.replace("#[cfg(test)]", "#[cfg(any())]");
    for child in children {
        let inline = module(&format!("{file}/{child}"), &[])?;
        text = text.replace(&format!("mod {child};"), &inline);
    }
    Ok(format!("mod {name} {{\n{text}}}\n"))
}

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={SOURCE}");
    let mut source = format!("pub {}", module("roll", &["budget", "history", "verdict"])?);
    for name in ["agreement", "halts"] {
        source += &module(name, &[])?;
    }
    // The log hands the roll the library's own.
    source = source.replace("pub enum Amendment {", "enum Replaced {");
    source = source.replace("mod budget {", "use skidline_sync::wire::Amendment;\nmod budget {");
    source = source.replace("crate::protocol::roll::", "$ROLL");
    for path in ["mark::", "ruling::", "signing::", ""] {
        source = source.replace(&format!("crate::protocol::{path}"), "skidline_sync::wire::");
    }
    source = source.replace("crate::", "skidline_sync::").replace("$ROLL", "crate::code::roll::");
    for &[name, code, sound, damaged] in MUTANTS {
        let either = format!("(if crate::is({name:?}) {{ {damaged} }} else {{ {sound} }})");
        let original = code.replace('$', sound);
        if source.matches(&original).count() != 1 {
            println!("cargo::warning=the mutant {name} needs {original:?} once in {SOURCE}");
        }
        source = source.replace(&original, &code.replace('$', &either));
    }
    fs::write(Path::new(&env::var("OUT_DIR").expect("cargo sets it")).join("code.rs"), source)
}
