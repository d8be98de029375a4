//! The lobby: the only time that the host is special.
//!
//! A guest says [`Hello`], and the host's [`Room`] gives it a [`Notice`] whenever things change. At the start each
//! machine is told how many bots to run, and they join as guests do. The race is then agreed as a party's is: every
//! seat vouches for the host's call with its [`Lot`], and gets the [`Card`]. For the next race the host opens the same
//! room again. A guest with a ticket comes over iroh, and one with a [`Link`] pays a [`Visit`].
//!
//! The people who are let in are a party, the [`Company`], which has their chat and gives the call its input delay.

mod card;
mod company;
mod hello;
mod link;
mod lookout;
mod lot;
mod room;
mod swap;
mod visit;

pub use card::{Card, Player, label};
pub use company::{Company, LONGEST_LINE, Networks, Unsaid};
pub use hello::{Applicant, Hello, Notice, Refusal};
pub use link::{BadLink, Link, Secret};
pub use lookout::{Advice, Lookout};
pub use lot::Lot;
pub use room::{Door, Room};
pub use swap::Swap;
pub use visit::{HostGone, Visit};
