//! Writes a copy of the library's source in which `tests/mutants.rs` can damage one rule at a time,
//! so that the library needs no switch that weakens it.

use std::path::Path;
use std::{env, fs, io};

const SOURCE: &str = "../sync/src/protocol";

/// Each mutant's name, some code with `$` for an expression in it, that expression, and its stand-in.
const MUTANTS: [[&str; 4]; 11] = [
    ["no_lock", "$ || later", "locked == value", "true"],
    ["cut_lacked", "Known::Cut => return $", "Some(true)", "Some(false)"],
    ["cut_abstains", "Some(true) => $,", "return counts", ABSTAIN],
    ["seal_ignored", "sealed.is_some_and(|holds| $)", "frame > holds", "false"],
    ["one_lacked", "_ if $ => Fate::Dropped", "undecided.is_empty()", "undecided != jury"],
    ["own_word", "&& $\n", "had(roll, me, seat, evidence) != Some(false)", "true"],
    ["lowest_cut", "fold(holds[self.me]?, $)", "Frame::max", "Frame::min"],
    ["unbacked_seal", "is_some_and(|holds| $)", "holds <= last", "true"],
    ["cut_unnoticed", "$.iter().any(|seat| match", "before.active()", "Seats::NONE"],
    ["blind_trust", "self.on_trust.extend($.then_some", "count.on_trust", "false"],
    ["no_resumption", "let named = if $ {", "self.is_halted()", "false"],
];

/// Passes over a juror whose "had" comes of a cut, unless all the others are cut as well.
const ABSTAIN: &str = "
    let is_cut = |by| evidence.cell(by, roll.term(by).unwrap(), frame + 2) == Known::Cut;
    if !is_cut(juror) || jury.iter().all(is_cut) { return counts }";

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
    for name in ["agreement", "lineup", "seals"] {
        source += &module(name, &[])?;
    }
    source = source.replace("crate::protocol::roll::", "$ROLL");
    for path in ["mark::", "ruling::", "signing::", ""] {
        source = source.replace(&format!("crate::protocol::{path}"), "skidline_sync::wire::");
    }
    source = source.replace("crate::", "skidline_sync::").replace("$ROLL", "crate::code::roll::");
    for [name, code, sound, damaged] in MUTANTS {
        let either = format!("(if crate::is({name:?}) {{ {damaged} }} else {{ {sound} }})");
        let original = code.replace('$', sound);
        if source.matches(&original).count() != 1 {
            println!("cargo::warning=the mutant {name} needs {original:?} once in {SOURCE}");
        }
        source = source.replace(&original, &code.replace('$', &either));
    }
    fs::write(Path::new(&env::var("OUT_DIR").expect("cargo sets it")).join("code.rs"), source)
}
