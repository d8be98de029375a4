//! The C# binding is written by hand, so this holds it to the header, which is generated.

const HEADER: &str = include_str!("../include/skidline.h");
const BINDING: &str = concat!(
    include_str!("../csharp/Skidline/Types.cs"),
    include_str!("../csharp/Skidline/PartyTypes.cs"),
    include_str!("../csharp/Skidline/LeagueTypes.cs"),
    include_str!("../csharp/Skidline/Native.cs")
);

/// How the names of the functions that take a struct end, and the hash of those structs. They change only together.
const LAYOUT: (&str, &str) = ("_v3", "6573617180125a73");

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

/// The names of a type's members, spelled so that the languages agree.
fn members(body: &str) -> Vec<String> {
    let body = String::from_iter(body.lines().filter(|line| !line.trim().starts_with("//")));
    let names = body.split(if body.contains(';') { ';' } else { ',' }).filter_map(|member| {
        match member.split_once("(*") {
            Some((_, function)) => words(function).next(),
            None => words(member)
                .filter(|it| it.parse::<u16>().is_err() && !it.starts_with("SKIDLINE_MAX_"))
                .last(),
        }
    });
    names.map(|name| name.replace('_', "").to_lowercase()).collect()
}

#[test]
fn the_c_sharp_binding_has_every_function_and_every_member_in_order() {
    // C# has leavers of its own, since .NET waits only for its own threads before it exits.
    let is_bound = |it: &&str| it.starts_with("skidline_") && *it != "skidline_leavers";
    for function in words(HEADER).filter(is_bound) {
        let declared = match function.ends_with(LAYOUT.0) {
            true => format!("EntryPoint = \"{function}\""),
            false => format!("{function}("),
        };
        assert!(BINDING.contains(&declared), "{function} is missing");
    }
    let binding = BINDING.replace("SeatInput", "Input").replace("RaceEvent", "Event");
    let binding = binding.replace("\r", "").replace("\n\n", "}");
    let types =
        Vec::from_iter(HEADER.split("typedef ").filter_map(|it| it.split_once("} Skidline")));
    assert!(types.len() > 10);
    for (body, name) in types {
        let (kind, body) = body.split_once(" {").unwrap();
        let name = words(name).next().unwrap();
        let prefix = format!("skidline{}", name.to_lowercase());
        let in_c = Vec::from_iter(members(body).iter().map(|it| it.replace(&prefix, "")));
        // C# has a string for these.
        if in_c != ["hex"] {
            let (_, rest) = binding.split_once(&format!("public {kind} {name}")).expect(name);
            assert_eq!(members(rest.split(['{', '}']).nth(1).unwrap()), in_c, "in {name}");
        }
    }
}

#[test]
fn no_struct_changes_unless_the_functions_that_take_one_are_renamed() {
    let code = HEADER.lines().map(str::trim).filter(|line| !line.starts_with("//"));
    let sizes = String::from_iter(code.clone().filter(|it| it.starts_with("#define SKIDLINE_MAX")));
    let code = String::from_iter(code);
    let structs = code.split("typedef struct {").skip(1).filter_map(|it| it.split('}').next());
    let hash = skidline_sync::Hash::of((sizes + &String::from_iter(structs)).as_bytes());
    assert_eq!(&hash.to_string()[..16], LAYOUT.1, "raise the number in {}, everywhere", LAYOUT.0);

    for function in code.split("SkidlineCode skidline_").skip(1) {
        let (name, parameters) = function.split_once('(').unwrap();
        let plain = [
            "SkidlinePeer",
            "SkidlineParty",
            "SkidlineLeague",
            "SkidlineCheck",
            "SkidlineFeed",
            "SkidlineSpectator",
            "SkidlineLife",
            "SkidlinePublicKey",
        ];
        let takes_one =
            words(parameters).any(|it| it.starts_with("Skidline") && !plain.contains(&it));
        assert_eq!(name.ends_with(LAYOUT.0), takes_one, "{name}");
        if let Some(short) = name.strip_suffix(LAYOUT.0) {
            assert!(code.contains(&format!("#define skidline_{short} skidline_{name}")), "{name}");
        }
    }
}
