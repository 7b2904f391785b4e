//! Which rules turned a file into entries.

use serde::{Deserialize, Serialize};

/// The same bytes may give other entries under other rules, and a deposit's number never changes
/// its content. So a deposit keeps its rules for good. `formats/rulebook.rs` says how they differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadingRules {
    /// Those of every deposit from before the rules were recorded. They serve only to restore it.
    Original,
    #[default]
    Corrected,
}
