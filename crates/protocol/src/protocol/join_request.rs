//! Join requests: how a process asks for a term of its own.

use serde::{Deserialize, Serialize};

use super::mark::Term;
use super::signing::{Binding, Signable, SignedKind};
use crate::{Hash, Life};

/// "This life is here, and would like this term."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JoinRequest {
    pub life: Life,
    /// The number of terms that the seat has had, so that an old join request is of no use later.
    pub term: Term,
    /// The hash of its settings and starting state.
    pub setup: Hash,
}

impl Signable for JoinRequest {
    fn kind() -> SignedKind {
        SignedKind::JoinRequest
    }

    fn binding() -> Binding {
        Binding::Nothing
    }
}
