//! Finding the deposit that an earlier release made of the same files.
//!
//! A deposit is its bytes, and where the command rewrites a file, those depend on the rules that
//! read it. So the file is rewritten by the original rules too. Those bytes are sent only if the
//! lab has them on its list: they can restore a deposit, but never make one.

use client::Lab;
use spectra::ReadingRules;

use super::{Prepared, is_of_disk};
use crate::output::say;

/// What each set of rules makes of a curator's files.
pub struct Readings {
    corrected: anyhow::Result<Prepared>,
    /// If those rules take the files, and give other bytes.
    original: Option<Prepared>,
}

/// The reading that is to be sent.
pub struct Choice {
    pub prepared: Prepared,
    /// It would be a new deposit, of files whose earlier one was withdrawn or retired.
    pub follows_withdrawal: bool,
}

impl Readings {
    /// Of a file that is sent as it is, since the lab then knows which rules to use.
    pub(super) fn only(prepared: Prepared) -> Self {
        Self { corrected: Ok(prepared), original: None }
    }

    pub(super) fn by_each_rule(
        rewrite: impl Fn(ReadingRules) -> anyhow::Result<Prepared>,
    ) -> anyhow::Result<Self> {
        // A refusal is a reading too, but after a fault of the disk nothing is known.
        let read = |rules| match rewrite(rules) {
            Err(error) if is_of_disk(&error) => Err(error),
            reading => Ok(reading),
        };
        let corrected = read(ReadingRules::Corrected)?;
        let original = match (&corrected, read(ReadingRules::Original)?) {
            (Ok(corrected), Ok(original)) if corrected.digest()? == original.digest()? => None,
            (_, original) => original.ok(),
        };
        Ok(Self { corrected, original })
    }

    /// The file of the corrected reading, if there is one.
    pub fn file_mut(&mut self) -> Option<&mut std::fs::File> {
        self.corrected.as_mut().ok().map(|prepared| &mut prepared.file)
    }

    /// Asks the lab only if the readings differ.
    pub async fn choose(self, lab: &Lab) -> anyhow::Result<Choice> {
        let choice = match self.original {
            Some(original) => choose_between(original, self.corrected, lab).await?,
            None => Choice { prepared: self.corrected?, follows_withdrawal: false },
        };
        choice.prepared.account.iter().for_each(say);
        Ok(choice)
    }
}

async fn choose_between(
    original: Prepared,
    corrected: anyhow::Result<Prepared>,
    lab: &Lab,
) -> anyhow::Result<Choice> {
    let list = lab.confirmed_deposits().await?;
    let record_of = |prepared: &Prepared| {
        let digest = prepared.digest()?;
        anyhow::Ok(list.deposits.iter().find(|record| record.digest == digest))
    };
    let (old, new) = (record_of(&original)?, corrected.as_ref().map_or(Ok(None), record_of)?);
    let is_gone = |record: &api::DepositRecord| record.retired || record.withdrawn;

    let Some(kept) = old.filter(|old| !is_gone(old)) else {
        let withdrawn = old.filter(|_| new.is_none());
        let prepared = corrected?.warning_of(withdrawn.map(|old| {
            let number = old.deposit;
            format!("an earlier release read these files differently, as deposit {number}, which was withdrawn or retired")
        }));
        return Ok(Choice { prepared, follows_withdrawal: withdrawn.is_some() });
    };
    let warning = match corrected {
        // Both releases have deposited the files, so either deposit may be lost.
        Ok(corrected) if new.is_some_and(|new| !is_gone(new)) => {
            let twin = corrected.send(lab).await?.deposit;
            format!("this release reads these files differently, and that is deposit {twin}")
        }
        Ok(_) => format!(
            "an earlier release made this deposit, and read the files differently. To replace it \
             with the corrected reading, withdraw deposit {} and repeat `spectramesh deposit` \
             with --replace-withdrawn",
            kept.deposit
        ),
        Err(fault) => {
            format!(
                "an earlier release made this deposit, and a new one would be refused: {fault:#}"
            )
        }
    };
    Ok(Choice { prepared: original.warning_of(Some(warning)), follows_withdrawal: false })
}

impl Prepared {
    fn warning_of(mut self, warning: Option<String>) -> Self {
        self.left_out.get_or_insert_default().warnings.extend(warning);
        self
    }
}
