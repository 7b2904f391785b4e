//! A lab's word on how far it has come beyond its pin.

use serde::{Deserialize, Serialize};
use spectra::History;

/// The latest published state of a lab whose pin lacks some of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub history: History,
    /// What the lab has retired next after its pin's retirements.
    pub retired: Vec<u32>,
    /// Otherwise the lab is [ahead](crate::Reason::Ahead), and must be asked again.
    pub is_searched: bool,
    /// So its numbers beyond the pin may stand for other files than anybody else's.
    pub is_of_another_era: bool,
}

impl Named {
    /// A lab that has so many retirements to tell of tells the rest when it is asked again.
    pub const MAX_RETIRED: usize = 512;

    pub(crate) fn is_cut_short(&self) -> bool {
        self.retired.len() >= Named::MAX_RETIRED
    }
}

/// What a lab's node has to say about a request's pin. It goes into the reply.
#[derive(Clone, Debug, Default)]
pub struct Word {
    pub named: Option<Box<Named>>,
    pub is_unvouched: bool,
}
