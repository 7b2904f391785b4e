//! A link carries each of a node's bars once.
//!
//! A link joins one start of a node with one start of another, and neither ledger drops a bar. Each end
//! takes a comparison into its ledger before the link is used again, and a link ends with any exchange
//! that fails. So the receiver has all that the link has carried, and would ignore it if it came again.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::machine::SyncMessage;

/// The link has carried the first so many, in the order of this node's ledger.
#[derive(Default)]
pub struct SentBars(AtomicUsize);

impl SentBars {
    /// For a message that is about to be sent.
    pub fn leave_out(&self, message: &mut SyncMessage) {
        let Some(bars) = &mut message.withdrawn else { return };
        let sent = self.0.fetch_max(bars.count(), Relaxed);
        *bars = Vec::from_iter(bars.after(sent).copied()).into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn carried(link: &SentBars, bars: Option<&[u8]>) -> Option<Vec<u8>> {
        let withdrawn = bars.map(|all| Vec::from_iter(all.iter().map(|&it| [it; 32])).into());
        let mut message = SyncMessage { withdrawn, ..SyncMessage::default() };
        link.leave_out(&mut message);
        Some(message.withdrawn?.iter().map(|it| it[0]).collect())
    }

    #[test]
    fn each_bar_is_carried_once_even_if_an_older_message_comes_later() {
        let link = SentBars::default();
        let send = |bars| carried(&link, bars);
        assert_eq!(send(Some(&[5, 2])), Some(vec![5, 2]));
        assert_eq!(send(None), None);
        assert_eq!(send(Some(&[5])), Some(vec![]));
        assert_eq!(send(Some(&[5, 2, 9, 1])), Some(vec![9, 1]));
        assert_eq!(carried(&SentBars::default(), Some(&[5, 2])), Some(vec![5, 2]));
    }
}
