//! A library that the command converts, since a flag changes its entries.

use std::fs::File;
use std::io::Seek;

use anyhow::{Context, ensure};
use api::{Answer, DepositReceipt};
use client::Lab;
use formats::{LibraryItem, PeptideRules, Readers};

use super::{Prepared, Rewritten, is_of_disk, question};

pub struct Library {
    pub file: File,
    pub rules: PeptideRules,
}

impl Library {
    /// Writes it with its fixed modifications, each entry in its old place.
    pub(super) fn convert(
        &self,
        readers: Readers,
        name: &str,
        out: &mut Rewritten<'_>,
    ) -> anyhow::Result<()> {
        let mut next_index = 0;
        (&self.file).rewind()?;
        let items = formats::read_library_as(readers, None, &self.file, name)?;
        let mut items = items.with_rules(PeptideRules { readers, ..self.rules.clone() });
        for item in &mut items {
            if let Ok(LibraryItem::Entry(entry)) = &item {
                for _ in next_index..entry.index {
                    formats::mgf::write_placeholder(&mut out.mgf)?;
                }
                next_index = entry.index + 1;
            }
            out.add(item)?;
        }
        out.warn_of(items.warnings());
        ensure!(out.receipt.spectra > 0, "{name} has no entry that can be deposited");
        Ok(())
    }
}

impl Prepared {
    /// If the `refusal` says that the lab knows these very sources with other entries, sends what
    /// 0.3.0 made of them. It carries no answer, so it can only confirm or restore that deposit.
    pub(super) async fn send_as_030(
        &self,
        lab: &Lab,
        refusal: &anyhow::Error,
    ) -> anyhow::Result<Option<DepositReceipt>> {
        let is_known = question(refusal).is_some_and(|asked| {
            asked.must_replace
                && asked.same.iter().any(|it| Some(&it.digest) == self.sources.as_ref())
        });
        let Some(library) = self.library.as_ref().filter(|_| is_known) else { return Ok(None) };
        let mut file = tempfile::tempfile().context("cannot make a temporary file")?;
        let mut rewritten = Rewritten::to(&file, true);
        if let Err(error) = library.convert(Readers::Of030, &self.name, &mut rewritten) {
            return if is_of_disk(&error) { Err(error) } else { Ok(None) };
        }
        let (left_out, _) = rewritten.finish()?;
        file.rewind()?;
        match lab.deposit(self.upload(&file, &Answer::default())).await.map_err(anyhow::Error::from)
        {
            Ok(saved) => {
                let mut saved = super::with_left_out(saved, left_out);
                saved.warnings.push(
                    "this deposit keeps the entries that 0.3.0 read in this file. To withdraw it and \
                     deposit the file as it is read now, add --replace".to_owned(),
                );
                Ok(Some(saved))
            }
            Err(error) if question(&error).is_some() => Ok(None),
            Err(error) => Err(error),
        }
    }
}
