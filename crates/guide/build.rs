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
    fs::write(out.join("iroh.rs"), borrowed(3) + &blocks("../iroh/README.md")?[0])?;
    let watching = blocks("../../docs/watching.md")?;
    fs::write(out.join("watched.rs"), borrowed(3) + &watching[0])?;
    fs::write(out.join("on_air.rs"), borrowed(3) + &watching[1])?;
    let party = blocks("../../docs/party.md")?;
    fs::write(out.join("party.rs"), borrowed(2) + &party[..2].concat())?;
    fs::write(out.join("party_page.rs"), borrowed(2) + &party[3])?;
    // A test has one player quit the last race, and so end it as a removed player does: with no result.
    let quit = r#"if std::env::var("QUITTER").is_ok_and(|it| it == character) && party.cup().raced == 4 && player.view().frame.0 > 10 { player.leave() }"#;
    let play = insert(&party[0], "if let Some(player) = &mut racing", quit);
    fs::write(out.join("party_ice.rs"), borrowed(2) + &play + &party[2])?;
    fs::write(out.join("grid.rs"), blocks("../../docs/grid.md")?.concat())?;
    let hiding = blocks("../../docs/responsive.md")?;
    let game = insert(&guide[..2].concat(), "impl Game for", &hiding[0]);
    let race = guide[3].replace("Config::default()", "Config::responsive()");
    let race = race.replace("socket, data)", "socket, data.with_trace())");
    fs::write(out.join("responsive.rs"), game + &hiding[1] + &race)?;
    let (unranked, ranked) = guide.split_at(4);
    let guide = unranked.concat();
    // The league and the lab have the guide's game, and each a `main` of its own.
    let renamed = guide.replace("fn main(", "fn race_over_udp(");
    let lab = renamed.clone() + &blocks("../../docs/lab.md")?.concat();
    let desync = blocks("../../docs/desyncs.md")?;
    let with_bug = insert(&insert(&renamed, "impl Game for", &desync[0]), "fn step(", &desync[1]);
    fs::write(out.join("desync.rs"), with_bug + &desync[2])?;
    let paced = blocks("../../docs/engines.md")?;
    fs::write(out.join("paced.rs"), insert(&renamed, "fn step(", &paced[0]) + &paced[1])?;
    fs::write(out.join("unranked.rs"), &renamed)?;
    fs::write(out.join("member.rs"), renamed + &ranked.concat())?;
    fs::write(out.join("readme.rs"), blocks("../../README.md")?.concat())?;
    fs::write(out.join("guide.rs"), guide)?;
    fs::write(out.join("lab.rs"), lab)
}

/// `program`, with `code` after the line that has `place`.
fn insert(program: &str, place: &str, code: &str) -> String {
    let line = program.lines().find(|line| line.contains(place)).expect("the guide has it");
    program.replace(line, &format!("{line}\n{code}"))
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
