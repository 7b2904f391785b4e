//! Reads the unpublished replacements that lay in the log when the node started. Damage is otherwise
//! found only much later, and by then they would have [taken over](super::chains).

use std::time::Instant;

use super::inventory::Inventory;
use super::protocol::{Action, DescribeReason, FileDescription};
use super::turn::{RETRY, Turn};

#[derive(Default)]
pub struct FileCheck {
    is_reading: bool,
    pause_until: Option<Instant>,
}

impl FileCheck {
    pub fn step(&mut self, inventory: &Inventory, turn: &mut Turn) {
        let files = Vec::from_iter(inventory.unchecked_replacements());
        if !self.is_reading
            && !files.is_empty()
            && self.pause_until.is_none_or(|time| turn.has_reached(time))
        {
            self.is_reading = true;
            turn.act(Action::Describe(DescribeReason::Checking, files));
        }
    }

    pub fn on_described(
        &mut self,
        files: &[FileDescription],
        inventory: &mut Inventory,
        turn: &Turn,
    ) {
        assert!(std::mem::take(&mut self.is_reading), "only what was asked for is described");
        self.pause_until = files.is_empty().then(|| turn.after(RETRY));
        files.iter().for_each(|file| inventory.note_checked(&file.deposit.digest));
    }
}
