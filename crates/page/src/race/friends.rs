//! The lobby of a link, as its host or as a guest.

use std::time::Duration;

use skidline_lobby::{
    Advice, Applicant, Company, Link, Lookout, Lot, Networks, Notice, Refusal, Room, Visit,
};
use skidline_sync::Life;
use skidline_webrtc::{Endpoint, now};
use wasm_bindgen::JsError;

use super::{Phase, Racer, Status};

/// A host on a phone is away while it sends the link. With no limit, an open tab would keep a host's server up for ever.
const WAIT_FOR_HOST: Duration = Duration::from_secs(10 * 60);
/// A tab signs and sends on the thread that paints, so its inputs leave up to a long frame late.
const LEAST_INPUT_DELAY: u8 = 4;

pub struct Doubt {
    lookout: Lookout,
    /// For the host's next race.
    lot: Lot,
    visit: Option<Box<Visit>>,
    notice: Option<Notice>,
}

impl Doubt {
    pub fn new(lot: Lot) -> Doubt {
        Doubt { lookout: Lookout::new(now()), lot, visit: None, notice: None }
    }
}

impl Racer {
    pub(super) fn mind_the_lobby(&mut self, link: &Link, start: bool) -> Result<(), JsError> {
        self.look_out(link)?;
        self.mind_the_company(link)?;
        let mut own = None;
        if let (Some(room), Some(endpoint)) = (&mut self.room, &self.endpoint) {
            if self.locker.is_over && !self.locker.wants_more {
                room.handle_ending();
            }
            // In this order, so that the page can store a new card before any guest is sent it.
            room.answer(endpoint);
            room.advance(now(), start);
            own = Some(room.notice(&endpoint.key()));
        }
        let Phase::Lobby { lot, visit, notice, news: shown } = &mut self.phase else {
            return Ok(());
        };
        let since = self.unanswered.take().map_or(now(), |(_, since)| since);
        *notice = match visit.as_deref_mut().map_or(Ok(own), Visit::poll) {
            Ok(notice) => notice,
            Err(gone) if now() - since < WAIT_FOR_HOST => {
                self.unanswered = Some((gone, since));
                None
            }
            Err(gone) => {
                return self.turn_back(format!("There is no next race, since {gone}"), gone);
            }
        };
        let has_raced = self.locker.card.is_some();
        let news = match (notice.clone(), self.unanswered) {
            (Some(Notice::Start(card)), _) => {
                let life = lot.life_for(&card);
                self.redrawn = lot.warning();
                return self.race(card, life);
            }
            (Some(Notice::Refused(Refusal::Started)), _) if has_raced => Some(
                "The next race has started without you. Stay, and you are in the one after".into(),
            ),
            (Some(Notice::Refused(it)), _) => {
                return self.turn_back(format!("You are not in the next race: {it}"), it);
            }
            (_, gone) => gone.map(|(gone, _)| format!("There is no next race yet, since {gone}")),
        };
        if std::mem::replace(shown, news.clone()) == news {
            return Ok(());
        }
        match news {
            Some(news) => self.show_last_race(news)?,
            None => self.show_waiting(),
        }
        Ok(())
    }

    fn mind_the_company(&mut self, link: &Link) -> Result<(), JsError> {
        self.hang_up();
        let is_in = match &self.phase {
            Phase::Lobby { notice, .. } => notice.as_ref().is_some_and(Notice::is_welcome),
            Phase::Queue(_) => false,
            // An earlier page was let in.
            Phase::Racing(..) | Phase::Over => self.locker.is_over && self.endpoint.is_some(),
        };
        if is_in && self.company.is_none() {
            let networks =
                Networks { by_ticket: None, by_link: Some(Networks::over(&self.endpoint()?)) };
            let party = (&link.secret, link.contact());
            let company = Company::new(&self.key, &self.locker.name, party, networks, now())?;
            self.company.insert(company).ask_for_delay(LEAST_INPUT_DELAY);
        }
        let is_racing = matches!(self.phase, Phase::Racing(..)) && !self.locker.is_over;
        match (self.company.as_mut().filter(|_| !is_racing), &mut self.room) {
            (Some(company), Some(room)) => {
                room.fixed_delay = self.locker.fixed_delay;
                room.consult(company, now());
            }
            (Some(company), None) => company.tick(now(), &[]),
            (None, _) => {}
        }
        Ok(())
    }

    pub(super) fn show_the_lobby(&self, notice: &Option<Notice>, status: &mut Status) {
        let is_host = status.is_host;
        let is_introduced = self.endpoint.as_ref().is_some_and(Endpoint::is_introduced);
        if let Some(Notice::Gathering(people)) = notice {
            status.names = people.iter().map(|it| it.label()).collect();
            status.own = people.iter().position(|it| it.key == self.key.public());
        }
        status.can_start = is_host && status.names.len() > 1;
        (status.phase, status.text) = ("lobby", lobby_text(notice, is_host, is_introduced).into());
        if let Some((gone, _)) = self.unanswered {
            (status.text, status.is_unanswered) = (format!("Still trying, but {gone}"), true);
        }
    }

    pub(super) fn lot(&self) -> Lot {
        Lot::draw(&self.key)
    }

    fn me(&self) -> skidline_lobby::Player {
        let (name, key) = (self.locker.name.clone(), self.key.public());
        skidline_lobby::Player { name, bot: false, key, address: None, life: Life::default() }
    }

    fn visit(&mut self, link: &Link, lot: &Lot) -> Result<Box<Visit>, JsError> {
        let after = self.locker.card.as_ref().map_or(0, |it| it.heat);
        let me = Applicant::new(link.secret, self.me(), after, lot).bringing(self.locker.pick);
        Ok(Box::new(Visit::new(&self.endpoint()?, link, me)))
    }

    /// Goes from a rejoined race to the host's next one, if that is the [`Lookout`]'s advice.
    fn look_out(&mut self, link: &Link) -> Result<(), JsError> {
        let Some(mut doubt) = self.doubt.take() else { return Ok(()) };
        let race = match &self.phase {
            Phase::Racing(player, _) if player.has_left() => return Ok(()),
            Phase::Racing(player, _) => player.view().status,
            // It has the result from a rival, and never got back into the race.
            _ => skidline_sync::Status::Lobby,
        };
        match doubt.lookout.advise(now(), race, doubt.notice.as_ref()) {
            Advice::Wait => {}
            Advice::Ask => {
                let mut visit =
                    doubt.visit.take().map_or_else(|| self.visit(link, &doubt.lot), Ok)?;
                let polled = visit.poll();
                (doubt.visit, doubt.notice) =
                    (polled.is_ok().then_some(visit), polled.ok().flatten());
            }
            Advice::Stay => return Ok(()),
            Advice::MoveOn => return self.gather(link, doubt.lot),
        }
        self.doubt = Some(doubt);
        Ok(())
    }

    pub(super) fn gather(&mut self, link: &Link, lot: Lot) -> Result<(), JsError> {
        self.endpoint()?;
        let (is_host, me, mut visit) = (self.is_host(), self.me(), None);
        let (seconds, expected) = (self.locker.seconds, self.locker.expected);
        match &mut self.room {
            Some(room) => room.reopen(me, &lot),
            None if is_host => {
                let introducer = Some(link.introducer.clone());
                let room = Room::new(link.secret, me, &lot, expected, seconds, introducer);
                let room = self.room.insert(room);
                room.pick = self.locker.pick;
                if self.locker.grid > 0 {
                    room.fill_grid(self.locker.grid);
                }
            }
            None => visit = Some(self.visit(link, &lot)?),
        }
        self.wait_in(Phase::Lobby { lot, visit, notice: None, news: None });
        Ok(())
    }
}

fn lobby_text(notice: &Option<Notice>, is_host: bool, is_introduced: bool) -> &'static str {
    match notice {
        _ if !is_introduced => "Looking for the server that introduces the players…",
        Some(Notice::Gathering(_)) if is_host => {
            "Send your friends the link. The race starts when all are in, or when you say."
        }
        Some(Notice::Gathering(_)) => "The host starts the race. Keep this tab in view.",
        Some(Notice::Filling(_) | Notice::Calling(_)) => "The race is about to start…",
        Some(Notice::Closed) => "Waiting for the host to open the next race…",
        _ => "Looking for the host…",
    }
}
