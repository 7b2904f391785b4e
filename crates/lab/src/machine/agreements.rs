//! When a ledger's records were last known to be the directory's too.

use directory::Era;
use serde::{Deserialize, Serialize};

/// Bounds the ledger's file and each message to a peer. The oldest go first.
const MOST_KEPT: usize = 8;

/// In this era, the lab took the ledger's records up to `through` for its history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Agreement {
    pub era: Era,
    /// Eras that had ended by then. The file names them only with an era's first line.
    pub earlier: Vec<Era>,
    pub through: u32,
}

impl Agreement {
    pub fn is_as_late_as(&self, era: Era) -> bool {
        self.era == era || self.earlier.contains(&era)
    }
}

/// None of them follows from another. A ledger that never lost a history has one.
#[derive(Default)]
pub struct Agreements(Vec<Agreement>);

impl Agreements {
    pub fn all(&self) -> &[Agreement] {
        &self.0
    }

    /// Returns what the file must be told, unless this is no news.
    pub fn note(&mut self, era: Era, earlier: &[Era], through: u32) -> Option<Agreement> {
        if through == 0 || self.0.iter().any(|it| it.through >= through && it.is_as_late_as(era)) {
            return None;
        }
        let known = self.0.extract_if(.., |it| it.era == era).next().map(|it| it.earlier);
        let known = known.filter(|known| !known.is_empty());
        let unwritten = if known.is_some() { Vec::new() } else { earlier.to_vec() };
        let new = Agreement { era, earlier: known.unwrap_or_else(|| earlier.to_vec()), through };
        self.0.retain(|it| it.through > through || !new.is_as_late_as(it.era));
        self.0.push(new);
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
        Some(Agreement { era, earlier: unwritten, through })
    }

    pub fn truncate(&mut self, count: u32) {
        self.0.iter_mut().for_each(|it| it.through = it.through.min(count));
        self.0.retain(|it| it.through > 0);
    }
}
