//! A curator who sends a live deposit's own reading with `--replace` chooses that reading. No
//! replacement that was abandoned before may withdraw it after its receipt.
//!
//! The note is on two nodes before the last read of the directory. So, as for a
//! [withdrawal](crate::machine::line_keeper), either the node that publishes a replacement has the
//! note, or that read shows the replacement.

use library::Digest;

use super::confirmation::Confirmation;
use crate::machine::ledger_copies::Needed;
use crate::machine::line_marks::{Note, Topic, note_of};
use crate::machine::lines::is_live;
use crate::machine::refusal::Refusal;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

pub struct Keeping {
    digest: Digest,
    time: Note,
    /// The replacements that would not have withdrawn it anyway.
    harmless: Vec<u32>,
    confirmation: Confirmation,
}

impl Keeping {
    pub fn begin(digest: Digest, services: &mut Services, turn: &Turn) -> Keeping {
        let harmless = services.inventory.lines().left_in_doubt().iter().map(|it| it.1).collect();
        let ledger = services.inventory.ledger_mut();
        // Each note changes the sum, so no replacement has overruled this one.
        let time = note_of(blake3::hash(&ledger.withdrawn_sum()).as_bytes());
        ledger.note(Topic::Kept(digest), time);
        let confirmation = Confirmation::begin(Needed::Everything, services, turn);
        Keeping { digest, time, harmless, confirmation }
    }

    /// A replacement that has its number already is let through. The curator's next try replaces that.
    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        let inventory = &mut services.inventory;
        let heirs = inventory.lines().replacements(self.digest);
        let quicker = heirs
            .filter(|it| is_live(it, inventory.ledger()) && !self.harmless.contains(&it.number));
        let quicker = Vec::from_iter(quicker.map(|it| it.digest));
        if quicker.is_empty() {
            return self.confirmation.step(services, turn);
        }
        quicker
            .into_iter()
            .for_each(|it| inventory.ledger_mut().note(Topic::Overrules(it), self.time));
        Some(Err(Refusal::BeingReplaced))
    }
}
