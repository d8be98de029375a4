use super::*;

#[test]
fn an_alias_is_of_one_address_and_takes_the_secret_to_make() {
    let alias = |secret: &str, last: u8| {
        let relays = Relays { relay_secret: Some(secret.into()), ..Relays::default() };
        relays.alias([192, 0, 2, last].into())
    };
    assert_eq!(alias("hush", 1), alias("hush", 1));
    assert_ne!(alias("hush", 1), alias("hush", 2));
    assert_ne!(alias("hush", 1), alias("other", 1));
}
