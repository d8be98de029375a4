//! The lab's commands, for this game.

fn main() -> std::process::ExitCode {
    skidline_workbench::main::<rapier_karts::Karts>()
}
