//! Consensus: the log of rulings, and all that has been said toward its next entry.

pub mod instance;
pub mod join_requests;
pub mod standstill;

use crate::protocol::halts::{Complaint, Halts};
use crate::protocol::log::{Enacted, Entry, Log, Vote};
use crate::protocol::message::Message;
use crate::protocol::ruling::{Height, Ruling};
use crate::protocol::signing::{Certificate, Signed};
use crate::{Frame, Hash, Life, PerSeat, Roster, Seat, Seats, Signature, Time};
use instance::Instance;
use join_requests::JoinRequests;
use standstill::Standstill;

pub struct Consensus {
    me: Seat,
    life: Life,
    log: Log,
    instance: Instance,
    halts: Halts<Signature>,
    standstill: Standstill,
    join_requests: JoinRequests,
    /// This process began the race, or has since learned enough of it to vote.
    caught_up: bool,
    /// When the log last gave this seat a term, or another process was last known to have it.
    seat_taken_at: Option<Time>,
    /// When this process last asked for it back, since that term was given.
    asked_back_at: Option<Time>,
    /// The word that it went by to pass that of its seat's last life.
    passed_word: Option<Frame>,
    /// The seats that have reported since they knew that this process is admitted.
    informed: Seats,
    /// The earliest word that each seat has given since it knew that this process is admitted.
    informed_words: PerSeat<Option<Frame>>,
}

impl Consensus {
    pub fn new(me: Seat, life: Life, roster: &Roster, interval: i32) -> Consensus {
        let log = Log::new(roster);
        Consensus {
            me,
            life,
            instance: Instance::new(me, &log),
            log,
            halts: Halts::new(me, interval),
            standstill: Standstill::default(),
            join_requests: JoinRequests::default(),
            caught_up: false,
            seat_taken_at: None,
            asked_back_at: None,
            passed_word: None,
            informed: Seats::NONE,
            informed_words: PerSeat::default(),
        }
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn instance(&self) -> &Instance {
        &self.instance
    }

    pub fn halts(&self) -> &Halts<Signature> {
        &self.halts
    }

    pub fn handle_reach(&mut self, frame: Frame, is_unsigned: bool, now: Time) {
        self.standstill.handle_reach(frame, is_unsigned, now);
    }

    pub fn standstill(&self) -> &Standstill {
        &self.standstill
    }

    pub fn join_requests(&self) -> &JoinRequests {
        &self.join_requests
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    pub fn seat_taken_at(&self) -> Option<Time> {
        self.seat_taken_at
    }

    pub fn asked_back_at(&self) -> Option<Time> {
        self.asked_back_at
    }

    /// Takes a moment at which this process, having been replaced, `asks` for its seat or else finds it taken.
    pub fn handle_succession(&mut self, asks: bool, now: Time) {
        let last = if asks { &mut self.asked_back_at } else { &mut self.seat_taken_at };
        *last = Some(now);
    }

    /// Takes in a checked message that is news. Gives any naming that it completes.
    pub fn handle_message(
        &mut self,
        message: Message,
        now: Time,
    ) -> Option<Certificate<Complaint>> {
        match message {
            Message::JoinRequest(request) => self.join_requests.handle_request(request, now),
            Message::Complaint(Signed { seat, body, signature }) => {
                let (members, quorum) = (self.log.lineup().members(), self.log.quorum());
                return self.halts.handle_complaint((seat, body, signature), members, quorum);
            }
            Message::Naming(complaints) => self.halts.handle_naming(&complaints.body, now),
            Message::Halt(halt) => self.halts.handle_halt(halt.seat, halt.body),
            Message::Vote(vote) => self.instance.handle_vote(vote, now),
            Message::Polka(polka) => self.instance.handle_polka(polka, now),
            // Other components keep the rest.
            _ => {}
        }
        None
    }

    /// A naming that a removal has completed.
    pub fn due_naming(&self, oldest: Frame) -> Option<Certificate<Complaint>> {
        let lineup = self.log.outcome().is_none().then(|| self.log.lineup())?;
        self.halts.due_naming((lineup.turn(), oldest), lineup.members(), lineup.quorum())
    }

    /// Appends an entry that is known to be the next, and says what it has changed.
    pub fn handle_entry(&mut self, entry: Entry, now: Time) -> Option<Enacted> {
        let is_next = entry.body.height == self.log.height() && self.log.outcome().is_none();
        assert!(is_next, "the log has no gap, and nothing follows its end");
        let enacted = self.log.append(entry)?;
        self.instance = Instance::new(self.me, &self.log);
        if enacted.ruling.ends_turn() {
            self.halts.handle_end_of_turn();
        }
        if let Ruling::Start { .. } = enacted.ruling {
            self.caught_up = self.log.lineup().admits(self.me, self.life);
            // Liars choose who hears of the start late, too.
            self.standstill.handle_upset();
        }
        for admission in &enacted.admitted {
            self.join_requests.handle_admission(admission.seat, admission.term, now);
            // A process that gets its seat back has another's word to pass, as a new one has.
            if admission.seat == self.me {
                (self.seat_taken_at, self.asked_back_at) = (Some(now), None);
                (self.passed_word, self.informed, self.informed_words) = Default::default();
            }
        }
        Some(enacted)
    }

    /// Runs the round's timer, while this peer has a proposal or knows a polka.
    pub fn handle_time(&mut self, now: Time, has_proposal: bool) {
        self.instance.handle_time(now, has_proposal);
    }

    /// Takes a beat at which the frames up to `decided` are decided.
    pub fn handle_beat(&mut self, decided: Frame, has_quorum: bool, has_company: bool) {
        self.standstill.handle_beat(decided, has_quorum, has_company);
        if self.halts.is_stopped() {
            self.standstill.handle_upset();
        }
    }

    pub fn handle_other_setup(&mut self, seat: Seat, setup: Hash) {
        self.join_requests.handle_other_setup(seat, setup);
    }

    pub fn handle_log(&mut self, lacks: Option<Height>) {
        self.standstill.handle_log(lacks);
    }

    pub fn handle_load(&mut self) {
        self.standstill.handle_load();
    }

    /// Whether this process is known to have decided, alike, every frame that was settled by the word of an earlier one of its seat.
    pub fn may_halt(&self) -> bool {
        self.passed_word.is_some()
    }

    /// No later frame was settled by the word of an earlier process.
    pub fn passed_word(&self) -> Option<Frame> {
        self.passed_word
    }

    pub fn handle_last_word_passed(&mut self, word: Frame) {
        self.passed_word = Some(word);
    }

    /// Takes seats that have reported since they knew that this process is admitted. Says whether any is new.
    pub fn handle_informed(&mut self, seats: Seats) -> bool {
        let is_news = !(seats - self.informed).is_empty();
        self.informed = self.informed | seats;
        is_news
    }

    pub fn informed_word(&self, seat: Seat) -> Option<Frame> {
        self.informed_words[seat]
    }

    /// Takes a word of `seat`, which it gave with a log of that `height`.
    pub fn handle_word(&mut self, seat: Seat, word: Frame, height: Height) {
        if !self.may_halt()
            && self.log.lineup().admits(self.me, self.life)
            && height >= self.log.height_for_life_of(self.me)
            && self.informed_words[seat].is_none_or(|earliest| word <= earliest)
        {
            self.informed_words[seat] = Some(word);
        }
    }

    pub fn handle_caught_up(&mut self) {
        self.caught_up = true;
    }

    /// A polka to pass on, and whether it is a rival.
    pub fn poll_polka(&mut self) -> Option<(Certificate<Vote>, bool)> {
        self.instance.poll_polka()
    }
}
