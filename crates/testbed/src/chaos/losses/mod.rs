//! The one case in which a lab may forget: the directory goes back to a backup, and the lab's only
//! node loses its ledger before it has recorded everything again. No record is then left of what was
//! confirmed between the later of the two backups and the loss.
//!
//! A lab of several nodes never has this excuse, because only one of its disks is spoilt at a time.

mod numbering;

use std::ops::Range;
use std::time::Duration;

pub use numbering::{Choice, Numberings};

use super::history::History;
use super::stage::{Lab, Stage};
use super::{curators, withdrawals};

/// A span of time of which no record of one lab is left.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    pub lab: String,
    /// From the later of the two backups, until both the lab and the directory had started again.
    pub forgotten: Range<Duration>,
}

/// A lone node's time without its ledger.
pub struct SpoiltLedger {
    /// The disk that it came back with has what was confirmed before this.
    pub intact_until: Duration,
    /// From its crash until its start.
    pub down: Range<Duration>,
    /// By then it had read the directory.
    pub reconciled: Duration,
}

impl History {
    /// What the lab may have forgotten, if the directory that it read had been restored and had not
    /// yet got the lab's records back.
    pub fn loss_by(&self, lab: &str, ledger: &SpoiltLedger) -> Option<Loss> {
        let restore = self.restores.iter().find(|restore| {
            restore.down.end <= ledger.reconciled
                && restore.confirmed.get(lab).is_none_or(|&seen| ledger.down.start < seen)
        })?;
        let since = restore.backup_begun.max(ledger.intact_until);
        Some(Loss { lab: lab.to_owned(), forgotten: since..restore.down.end.max(ledger.down.end) })
    }

    /// Whether a record must be left of what the lab confirmed at this time.
    pub fn remembers(&self, lab: &str, confirmed: Duration) -> bool {
        !self.losses.iter().any(|loss| loss.lab == lab && loss.forgotten.contains(&confirmed))
    }

    /// The number that the file has now, if a receipt says so.
    pub fn number_of(&self, file: usize) -> Option<u32> {
        let sent = &self.files[file];
        let receipt = sent.receipts.iter().find(|(time, _)| self.remembers(&sent.lab, *time))?;
        Some(receipt.1)
    }
}

/// The lab's operator accepts a loss whenever the node asks for that, but only in a lab that may have
/// forgotten something. Any other lab stays damaged, which fails the run.
pub async fn accepting_during<T>(stage: &Stage, work: impl Future<Output = T>) -> T {
    tokio::select! {
        outcome = work => outcome,
        never = keep_accepting(stage) => never,
    }
}

async fn keep_accepting(stage: &Stage) -> ! {
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        for lab in &stage.labs {
            let may_have_lost = stage.history().losses.iter().any(|it| it.lab == lab.listed.name);
            let asks = |complaint: String| complaint.contains("--accept-loss");
            if may_have_lost
                && stage.complaint_of(&lab.nodes[0]).await.is_some_and(asks)
                && stage.curator(lab).accept_loss(0).await.is_ok()
            {
                stage.note(format_args!("{}: its loss is accepted", lab.listed.name));
            }
        }
    }
}

/// The lab's operator repeats every deposit and withdrawal that the lab may have forgotten. The
/// newest go first, so that old numbers are given to other files.
pub async fn repeat_forgotten(stage: &Stage, lab: &Lab) -> Result<(), String> {
    let own: Vec<_> = stage.history().files_of(&lab.listed.name).collect();
    for &file in own.iter().rev() {
        let is_forgotten = {
            let history = stage.history();
            !history.files[file].receipts.is_empty() && history.number_of(file).is_none()
        };
        if is_forgotten {
            curators::deposit_again(stage, lab, file).await?;
        }
    }
    for file in own {
        withdrawals::repeat_if_forgotten(stage, lab, file).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chaos::history::Restore;

    /// The directory is backed up at 10, is down from 30 to 32, and has the lab's records at 35.
    fn forgotten(intact_until: u64, down: Range<u64>, reconciled: u64) -> Option<Range<u64>> {
        let at = Duration::from_secs;
        let restore = Restore {
            backup_begun: at(10),
            down: at(30)..at(32),
            confirmed: [("lab".into(), at(35))].into(),
            recovered: None,
        };
        let history = History { restores: vec![restore], ..History::default() };
        let (intact_until, down) = (at(intact_until), at(down.start)..at(down.end));
        let loss = history
            .loss_by("lab", &SpoiltLedger { intact_until, down, reconciled: at(reconciled) });
        loss.map(|loss| loss.forgotten.start.as_secs()..loss.forgotten.end.as_secs())
    }

    #[test]
    fn only_what_neither_backup_has_may_be_forgotten() {
        assert_eq!(forgotten(0, 28..29, 33), Some(10..32));
        assert_eq!(forgotten(20, 33..34, 35), Some(20..34));
    }

    #[test]
    fn nothing_may_be_forgotten_if_one_side_could_tell_the_other() {
        assert_eq!(forgotten(0, 27..28, 29), None);
        assert_eq!(forgotten(0, 36..37, 38), None);
    }
}
