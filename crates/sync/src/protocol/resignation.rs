//! Resignations: how peers that are in touch give up a hopeless race together.
//!
//! One that went alone could be timed out by the rest, with the help of the liars who had kept it waiting.

use serde::{Deserialize, Serialize};

use super::signing::{Binding, Signable, SignedKind};

/// "I have waited for long enough, and will go if a majority says the same." Until then its signer races on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Resignation;

impl Signable for Resignation {
    fn kind() -> SignedKind {
        SignedKind::Resignation
    }

    fn binding() -> Binding {
        Binding::Nothing
    }
}
