use std::collections::BTreeMap;

use super::*;

#[derive(Serialize)]
enum Item {
    Boost,
    Shell { owner: u8 },
}

#[derive(Serialize)]
struct Kart {
    at: [f32; 2],
    items: Vec<Item>,
    contacts: BTreeMap<(u8, u8), Option<bool>>,
}

fn fields(value: &impl Serialize) -> Fields {
    let mut fields = Fields::default();
    fields.add("", value);
    fields
}

fn said(one: &Fields, other: &Fields) -> Vec<String> {
    one.differences(other).iter().map(Difference::to_string).collect()
}

#[test]
fn each_value_is_named_by_the_way_to_it() {
    let (items, contacts) = (vec![Item::Boost, Item::Shell { owner: 3 }], [((1, 2), None)].into());
    let one = fields(&Kart { at: [0.5, 0.0], items, contacts });
    let lines = "at[0] = 0.5\nat[1] = 0.0\nitems[0] = Boost\nitems[1].Shell.owner = 3\n";
    assert_eq!(one.to_string(), format!("{lines}contacts[1, 2] = None\n"));
    let other = fields(&Kart { at: [0.5, -0.0], items: vec![Item::Boost], contacts: [].into() });
    let expected = [
        "at[1] is -0.0, not 0.0",
        "items[1].Shell.owner is missing, not 3",
        "contacts[1, 2] is missing, not None",
        "contacts is empty, not missing",
    ];
    assert_eq!(said(&one, &other), expected);
}

#[test]
fn floats_that_differ_in_their_last_bit_differ() {
    for bits in [1f32.to_bits(), f32::NAN.to_bits(), 0] {
        let [one, other] = [bits, bits ^ 1].map(|it| fields(&f32::from_bits(it)));
        assert_eq!(one.differences(&other).len(), 1);
    }
}

#[test]
fn a_name_that_is_given_twice_is_compared_twice() {
    let [one, other] = [[1, 2], [3, 2]].map(|values| {
        let mut fields = Fields::default();
        values.iter().for_each(|it| fields.add("speed", it));
        fields
    });
    assert_eq!(said(&one, &other), ["speed is 3, not 1"]);
}
