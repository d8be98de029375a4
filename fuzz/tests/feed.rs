//! The feed's fuzz target on fixed inputs.

use skidline_fuzz::feed::Genuine;
use skidline_watch::News;

#[test]
fn a_spectator_outlasts_any_script_of_a_hostile_feed() {
    let genuine = Genuine::race();
    for late in [0, 1] {
        let whole = [&[late][..], &[0, 31].repeat(8), &[0]].concat();
        let news = genuine.play(&whole);
        assert!(matches!(news[..], [News::Fed(_)]), "{news:?}");
    }
    let (mut noise, mut news) = (blake3::Hasher::new().finalize_xof(), Vec::new());
    for round in 0..200 {
        let mut script = [0; 60];
        noise.fill(&mut script);
        news.extend(genuine.play(&[&[round % 2, 0, 6 + round % 20][..], &script].concat()));
    }
    assert!(news.iter().any(|it| matches!(it, News::Caught(..))));
    assert!(news.iter().any(|it| matches!(it, News::Strayed(_))));
}
