//! Restoring a lost deposit that an earlier release converted, if today's conversion does not.
//!
//! The files are converted again by each earlier release's rules. Those are kept only in part, so
//! the outcome is a guess. The lab takes it only if it proves the very entries that were lost.

use std::collections::HashSet;
use std::fs::File;
use std::io::Seek;
use std::time::Duration;

use anyhow::Context;
use api::{Answer, DepositReceipt, DepositRecord};
use client::{Lab, Upload};
use formats::{Readers, TableRules};
use spectra::Revision;

use super::conversion::Conversion;
use super::rewritten::{Rewritten, with_left_out};
use super::{Prepared, is_of_disk, question, sources};

/// A faulty file is reported even if the lab is silent.
const WAIT_FOR_LIST: Duration = Duration::from_secs(5);

/// The lab's lost deposits that some files may be.
struct Candidates {
    /// Their digests show that they were made of these files.
    certain: Vec<DepositRecord>,
    /// They are of 0.2.0 or earlier, and go by the digest of the bytes that were sent.
    without_sources: Vec<DepositRecord>,
}

impl Candidates {
    fn among(deposits: Vec<DepositRecord>, sources: blake3::Hash) -> Candidates {
        // A replacement by the same files has the successor of its predecessor's digest.
        let readings = std::iter::successors(Some(*sources.as_bytes()), |digest| {
            Some(node::successor(digest))
        });
        let readings: HashSet<_> =
            readings.take(deposits.len()).map(|digest| library::hex(&digest)).collect();
        let lost = deposits.into_iter().filter(|it| it.restore.is_some());
        let (certain, mut without_sources): (Vec<_>, Vec<_>) =
            lost.partition(|it| readings.contains(&it.digest));
        without_sources.retain(|it| !Revision(it.revision).has_digests());
        Candidates { certain, without_sources }
    }

    fn is_empty(&self) -> bool {
        self.certain.is_empty() && self.without_sources.is_empty()
    }

    fn that_fits(&self, bytes: blake3::Hash, spectra: u64) -> Option<&DepositRecord> {
        let by_bytes = self.without_sources.iter().find(|it| it.digest == *bytes.to_hex());
        by_bytes.or_else(|| self.certain.iter().find(|it| it.spectra == spectra))
    }

    /// The steps that are left, for files that cannot be sent at all.
    fn advice(&self, name: &str) -> Option<String> {
        let namesake = self.without_sources.iter().find(|it| it.name == name);
        let (lost, are) =
            self.certain.first().map(|it| (it, "are")).or(namesake.map(|it| (it, "may be")))?;
        let DepositRecord { deposit, digest, .. } = lost;
        Some(format!(
            "these files {are} deposit {deposit}, which is lost. To restore it, repeat its command \
             with the release that deposited it. To withdraw it and get a new number, add \
             --replace={deposit} --digest {digest:.12} and correct this"
        ))
    }
}

impl Conversion {
    /// Those of the latest release come first.
    fn earlier_rules(&self) -> Vec<TableRules> {
        let by = |readers| {
            let mut rules = self.rules.clone();
            rules.peptides.readers = readers;
            rules
        };
        let mut all = Vec::from(Readers::EARLIER.map(by));
        let of_020 = TableRules { keeps_precursors: true, skips_ions: true, ..by(Readers::Of030) };
        all.extend(self.table.is_some().then_some(of_020));
        all
    }

    /// With the receipt for what it leaves out.
    fn write_earlier(
        &self,
        rules: TableRules,
        name: &str,
    ) -> anyhow::Result<(File, DepositReceipt)> {
        let mut file = tempfile::tempfile().context("cannot make a temporary file")?;
        let mut rewritten = Rewritten { usis: self.usis.clone(), ..Rewritten::to(&file, true) };
        // An earlier release may have lacked the check that fails.
        if let Err(error) = self.write(rules, name, &mut rewritten)
            && is_of_disk(&error)
        {
            return Err(error);
        }
        let (left_out, _) = rewritten.finish()?;
        file.rewind()?;
        Ok((file, left_out))
    }
}

impl Prepared {
    /// The `refusal` is the lab's or that of today's readers. It stands unless a deposit is restored.
    pub async fn restore_as_earlier(
        &self,
        lab: &Lab,
        refusal: anyhow::Error,
    ) -> anyhow::Result<DepositReceipt> {
        let Some(conversion) = &self.conversion else { return Err(refusal) };
        let list = if question(&refusal).is_some_and(|asked| asked.must_replace) {
            lab.deposits().await?
        } else {
            match tokio::time::timeout(WAIT_FOR_LIST, lab.without_retries().deposits()).await {
                Ok(Ok(list)) => list,
                _ => return Err(refusal),
            }
        };
        let candidates = Candidates::among(list.deposits, conversion.earlier_sources);
        if candidates.is_empty() {
            return Err(refusal);
        }
        for rules in conversion.earlier_rules() {
            let revision = rules.peptides.readers.revision();
            let (mut file, left_out) = conversion.write_earlier(rules, &self.name)?;
            let bytes = sources::digest_of_file(&file)?;
            let Some(lost) = candidates.that_fits(bytes, left_out.spectra) else { continue };
            file.rewind()?;
            // It names that deposit and carries no answer, so it can do nothing but restore it.
            let (sources, no_answer) = (Some(&*lost.digest), Answer::default());
            let upload =
                Upload { revision, sources, untraced: None, ..self.upload(&file, &no_answer) };
            match lab.deposit(upload).await.map_err(anyhow::Error::from) {
                Ok(saved) => {
                    let mut saved = with_left_out(saved, left_out);
                    saved.warnings.retain(|it| it != DepositReceipt::KEEPS_EARLIER_ENTRIES);
                    saved.warnings.push(DepositReceipt::KEEPS_EARLIER_ENTRIES.to_owned());
                    return Ok(saved);
                }
                Err(error) if question(&error).is_some() => {}
                Err(error) => return Err(error),
            }
        }
        Err(match candidates.advice(&self.name).filter(|_| question(&refusal).is_none()) {
            Some(advice) => refusal.context(advice),
            None => refusal,
        })
    }
}
