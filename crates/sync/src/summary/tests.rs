use super::*;
use crate::LinkStats;
use crate::feed::{Decided, Outlook};

fn ms(ms: u64) -> Time {
    Time(ms * 1000)
}

fn seat(index: usize) -> Seat {
    Seats::first(8).iter().nth(index).unwrap()
}

fn feed(cues: Vec<Cue>) -> Feed {
    let (clock, status, line) = (Frame(0), Status::Racing, Default::default());
    let outlook = Outlook { clock, halted: false, status, line, unsigned: None };
    Feed { cues, outlook, emptied: Default::default() }
}

#[test]
fn lag_runs_from_the_reading_to_the_first_frame_that_shows_it() {
    let (mut it, stats) = (Summarizer::default(), Stats::default());
    let signed =
        |frame, at| Cue::Notice(Event::Signed { frame: Frame(frame), input: 0, read_at: ms(at) });
    it.handle_feed(seat(0), &feed(vec![signed(6, 0), signed(7, 20), signed(8, 40)]));
    it.handle_refresh(ms(100), Status::Racing, Some(Frame(5)), &stats);
    it.handle_refresh(ms(130), Status::Racing, Some(Frame(7)), &stats);
    let summary = it.summary(&stats, Some(&Ending::Left));
    assert_eq!((summary.frames, summary.lag_ms), (2, 120));
    assert_eq!(summary.ending, Some(EndingKind::Left));
}

#[test]
fn a_freeze_counts_once_even_if_it_never_ends_and_the_finish_is_none() {
    let (mut it, stats) = (Summarizer::default(), Stats::default());
    it.handle_refresh(ms(0), Status::Lobby, None, &stats);
    it.handle_refresh(ms(5000), Status::Racing, Some(Frame(0)), &stats);
    it.handle_refresh(ms(5300), Status::Racing, Some(Frame(1)), &stats);
    for at in [5400, 5600, 5800] {
        it.handle_refresh(ms(at), Status::Stalled, None, &stats);
    }
    it.handle_refresh(ms(9000), Status::Finishing, None, &stats);
    let summary = it.summary(&stats, None);
    assert_eq!((summary.freezes, summary.longest_freeze_ms), (2, 500));
}

#[test]
fn it_counts_only_its_own_drops_and_each_relayed_link_once() {
    let (mut it, mut stats) = (Summarizer::default(), Stats::default());
    let dropped = |it| {
        Cue::Decided(Decided { inputs: Default::default(), dropped: Seats::from_iter([seat(it)]) })
    };
    it.handle_feed(seat(0), &feed(vec![dropped(0), dropped(1), dropped(0)]));
    stats.links[seat(1)] = Some(LinkStats { loss: 0.1, relayed: true, ..Default::default() });
    stats.links[seat(2)] = Some(LinkStats::default());
    for frame in 0..3 {
        it.handle_refresh(ms(0), Status::Racing, Some(Frame(frame)), &stats);
    }
    let summary = it.summary(&stats, None);
    assert_eq!((summary.dropped_inputs, summary.relayed_links, summary.loss_per_mille), (2, 1, 50));
    assert!(serde_json::to_string(&summary).unwrap().len() < 300);
}
