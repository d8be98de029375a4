//! What a node knows of its simulation, which follows a little behind, and what it has yet to send it.

use crate::feed::{Cue, Decided, Feed, Finish, Load, Outlook};
use crate::{Event, Frame};

#[derive(Debug)]
pub struct Follower {
    cues: Vec<Cue>,
    released: Frame,
    settled: Frame,
    shown: Frame,
    finish: Option<Finish>,
    /// The snapshot that it has been told to load, until it answers.
    loading: Option<Load>,
}

impl Default for Follower {
    fn default() -> Follower {
        let (released, settled, shown) = (Frame::START, Frame::START, Frame::START);
        Follower { cues: Vec::new(), released, settled, shown, finish: None, loading: None }
    }
}

impl Follower {
    /// The last frame that it has said it has settled.
    pub fn settled(&self) -> Frame {
        self.settled
    }

    /// The last frame that it may have settled by now. No frame up to there can be taken back.
    pub fn released(&self) -> Frame {
        if self.is_over() { self.settled } else { self.released }
    }

    pub fn shown(&self) -> Frame {
        self.shown
    }

    /// What the game makes of the settled state, if that ends the race.
    pub fn finish(&self) -> Option<&Finish> {
        self.finish.as_ref()
    }

    pub fn is_over(&self) -> bool {
        self.finish.is_some()
    }

    pub fn is_loading(&self) -> bool {
        self.loading.is_some()
    }

    pub fn notice(&mut self, event: Event<u64>) {
        self.cue(Cue::Notice(event));
    }

    pub fn cue(&mut self, cue: Cue) {
        self.cues.push(cue);
    }

    /// Lets it settle the frame after the last that was [released](Self::released).
    pub fn release(&mut self, decided: Decided) {
        self.released = self.released + 1;
        self.cue(Cue::Decided(decided));
    }

    pub fn load(&mut self, load: Load) {
        self.cue(Cue::Load(load.clone()));
        self.loading = Some(load);
    }

    pub fn poll_feed(&mut self, outlook: Outlook) -> Feed {
        Feed { cues: std::mem::take(&mut self.cues), outlook }
    }

    /// Takes its answer to a [`load`](Self::load), and gives what it has loaded.
    pub fn handle_loaded(&mut self, success: bool) -> Option<Load> {
        let load = self.loading.take().filter(|_| success)?;
        let frame = load.certified.frame;
        (self.released, self.settled, self.finish) = (frame, frame, None);
        Some(load)
    }

    pub fn handle_finish(&mut self, finish: Finish) {
        self.finish = Some(finish);
    }

    pub fn handle_progress(&mut self, settled: Frame, shown: Frame) {
        (self.settled, self.shown) = (settled, shown);
    }

    /// The notices that have yet to be sent.
    #[cfg(test)]
    pub fn notices(&self) -> impl Iterator<Item = &Event<u64>> {
        self.cues.iter().filter_map(|cue| if let Cue::Notice(it) = cue { Some(it) } else { None })
    }
}
