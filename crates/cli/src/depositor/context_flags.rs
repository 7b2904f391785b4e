//! The flags that give a deposit its context.

use std::path::PathBuf;

use anyhow::Context;
use client::printable;
use context::{DepositContext, Field};
use formats::{ListedContext, Sdrf};

use crate::output::warn;

const HEADING: &str = "Context, which every researcher who may search the lab can see";

#[derive(clap::Args)]
pub struct ContextFlags {
    /// A name or a term, such as human, "Mus musculus" or NCBITaxon:9606. Write "human | mouse" for both.
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    organism: Option<String>,
    /// Such as plasma or lung.
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    tissue: Option<String>,
    /// Such as COVID-19 or healthy.
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    disease: Option<String>,
    /// Where the sample was collected, such as Kenya or KE.
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    country: Option<String>,
    /// When the sample was collected, such as 2026-11.
    #[arg(long, value_name = "MONTH", help_heading = HEADING)]
    collected: Option<String>,
    /// Such as "Q Exactive HF".
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    instrument: Option<String>,
    /// Such as HCD, CID or ETD.
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    fragmentation: Option<String>,
    /// Such as TMT6plex or "label free".
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    label: Option<String>,
    /// Such as PXD000001.
    #[arg(long, value_name = "ACCESSION", help_heading = HEADING)]
    dataset: Option<String>,
    /// One of clinical, environmental, cultured, synthetic, consensus and predicted.
    #[arg(long, value_name = "KIND", help_heading = HEADING)]
    origin: Option<String>,
    /// Take the context from this SDRF file, by the rows whose data file is named like the deposit.
    /// The flags above overrule it, and an empty one, such as --disease "", leaves its field out.
    #[arg(long, value_name = "FILE", help_heading = HEADING)]
    pub sdrf: Option<PathBuf>,
    /// Use all rows of the SDRF file, for a library that was made of all its runs.
    #[arg(long, requires = "sdrf", help_heading = HEADING)]
    whole_sdrf: bool,
}

impl ContextFlags {
    fn values(&self) -> impl Iterator<Item = (Field, &str)> {
        let all = [
            (Field::Organism, &self.organism),
            (Field::Tissue, &self.tissue),
            (Field::Disease, &self.disease),
            (Field::Country, &self.country),
            (Field::Collected, &self.collected),
            (Field::Instrument, &self.instrument),
            (Field::Fragmentation, &self.fragmentation),
            (Field::Label, &self.label),
            (Field::Dataset, &self.dataset),
            (Field::Origin, &self.origin),
        ];
        all.into_iter().filter_map(|(field, value)| Some((field, value.as_deref()?)))
    }

    /// The fields that are to be left out, as by `--disease ""`.
    pub fn emptied(&self) -> impl Iterator<Item = Field> {
        self.values().filter(|(_, value)| value.trim().is_empty()).map(|(field, _)| field)
    }

    pub fn are_given(&self) -> bool {
        self.sdrf.is_some() || self.values().next().is_some()
    }

    /// Checks the flags, and reads the SDRF file as it is now.
    pub fn read(&self) -> anyhow::Result<ContextSource<'_>> {
        DepositContext::default().with(self.values())?;
        Ok(ContextSource { flags: self, sdrf: self.sdrf.as_deref().map(Sdrf::read).transpose()? })
    }
}

pub struct ContextSource<'a> {
    flags: &'a ContextFlags,
    sdrf: Option<Sdrf>,
}

impl ContextSource<'_> {
    /// Whether the SDRF file has rows for the file of this name.
    pub fn lists(&self, name: &str) -> bool {
        self.run_named(name).is_some()
    }

    /// The run whose rows those are.
    pub fn run_named(&self, name: &str) -> Option<&str> {
        self.sdrf.as_ref()?.run_named(name)
    }

    /// What becomes of the `earlier` context of a file, whose folders are given if they are known.
    pub fn apply(&self, path: &str, earlier: &DepositContext) -> anyhow::Result<DepositContext> {
        let name = path.rsplit(std::path::is_separator).next().unwrap_or(path);
        let ListedContext { context: listed, mut unset } = match &self.sdrf {
            None => Default::default(),
            Some(sdrf) if self.flags.whole_sdrf => sdrf.context_of_all(),
            Some(sdrf) => sdrf.context_of(path).with_context(|| {
                format!(
                    "the SDRF file has no row whose comment[data file] is named like {}. Add one, or \
                     pass --whole-sdrf if it was made of all the listed runs",
                    printable(name)
                )
            })?.map_err(|why| anyhow::anyhow!("{}", printable(&why)))?,
        };
        unset.retain(|(field, _)| self.flags.values().all(|(given, _)| given != *field));
        for (field, reason) in &unset {
            if let Some(reason) = reason {
                warn(printable(&format!(
                    "warning: {name} does not get the SDRF file's {field}, since {reason}. Give it \
                     with --{field}"
                )));
            }
            if let Some(value) = earlier.get(*field) {
                warn(printable(&format!(
                    "warning: {name} loses its {field} \"{value}\", since the SDRF file's column \
                     gives none. To keep it, give it with --{field}"
                )));
            }
        }
        let removals = unset.iter().map(|(field, _)| (*field, ""));
        Ok(earlier.with(removals.chain(listed.iter()).chain(self.flags.values()))?)
    }
}
