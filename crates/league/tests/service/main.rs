//! Two copies of the service on real sockets, over one database.
//!
//! That is SQLite, unless `SKIDLINE_TEST_POSTGRES` names a server on which each test may make a database, as in `.ci/league`.
//! With `SKIDLINE_TEST_ERRANDS` set, each result that can rides on a request.

mod abandoned;
mod archive;
mod cheating_teams;
mod choices;
mod counting;
mod errands;
mod field;
mod finality;
mod handing_in;
mod keeping;
mod known_issues;
mod leases;
mod long;
mod modes;
mod outages;
mod pages;
mod postgres;
mod proofs;
mod queue;
mod relays;
mod requests;
mod scale;
mod slow;
mod upgrade;
mod verdicts;
