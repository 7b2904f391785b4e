//! The flags that give a deposit its context.

use std::path::{Path, PathBuf};

use anyhow::Context;
use api::{ContextFields, DepositReceipt};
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
    fn emptied(&self) -> impl Iterator<Item = Field> {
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
        Ok(self.changes(path, earlier)?.0)
    }

    /// What an upload says. A replacement that is given no value inherits all but the empty fields.
    pub fn of_upload(&self, path: &str) -> anyhow::Result<ContextFields> {
        let (context, mut unset) = self.changes(path, &DepositContext::default())?;
        unset.retain(|_| context.is_empty());
        let emptied = self.flags.emptied().chain(unset);
        let mut fields = context.to_map();
        fields.extend(emptied.map(|field| (field.name().into(), String::new())));
        Ok(fields)
    }

    /// See [`api::NOT_INHERITED`].
    pub fn not_inherited(&self, path: &str) -> Option<&'static str> {
        let is_denied = self.listed(path).is_ok_and(|it| it.denies_synthetic);
        (is_denied && self.flags.origin.is_none()).then_some("origin=synthetic")
    }

    /// A deposit that was there before keeps its context.
    pub fn warn_if_still_synthetic(&self, file: &Path, saved: &DepositReceipt) {
        let is_synthetic = |origin: &String| origin.to_ascii_lowercase().contains("synthetic");
        let path = std::path::absolute(file).unwrap_or_default();
        if saved.context.get(Field::Origin.name()).is_some_and(is_synthetic)
            && self.not_inherited(&path.to_string_lossy()).is_some()
        {
            warn(format!(
                "warning: deposit {} still has the origin \"synthetic\", which the SDRF file does \
                 not give. To remove it, run `spectramesh lab context` with that --sdrf",
                saved.deposit
            ));
        }
    }

    fn listed(&self, path: &str) -> anyhow::Result<ListedContext> {
        Ok(match &self.sdrf {
            None => Default::default(),
            Some(sdrf) if self.flags.whole_sdrf => sdrf.context_of_all(),
            Some(sdrf) => sdrf.context_of(path).with_context(|| {
                format!(
                    "the SDRF file has no row whose comment[data file] is named like {}. Add one, or \
                     pass --whole-sdrf if it was made of all the listed runs",
                    printable(name_in(path))
                )
            })?.map_err(|why| anyhow::anyhow!("{}", printable(&why)))?,
        })
    }

    /// The new context, and the fields for which the SDRF file has a column but no value.
    fn changes(
        &self,
        path: &str,
        earlier: &DepositContext,
    ) -> anyhow::Result<(DepositContext, Vec<Field>)> {
        let name = name_in(path);
        let ListedContext { context: listed, mut unset, denies_synthetic } = self.listed(path)?;
        // That column says nothing against any other origin.
        let origins = earlier.get(Field::Origin).into_iter().flat_map(|it| it.split('|'));
        let (denied, others): (Vec<_>, Vec<_>) = origins
            .map(str::trim)
            .partition(|it| denies_synthetic && it.eq_ignore_ascii_case("synthetic"));
        let is_denied = !denied.is_empty() && self.flags.origin.is_none();
        if is_denied {
            warn(printable(&format!(
                "warning: {name} loses its origin \"synthetic\", since the SDRF file's column does \
                 not give it. To keep it, give it with --origin"
            )));
        }
        let others = others.join(" | ");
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
        let removals = removals.chain(is_denied.then_some((Field::Origin, &*others)));
        let context = earlier.with(removals.chain(listed.iter()).chain(self.flags.values()))?;
        Ok((context, unset.into_iter().map(|(field, _)| field).collect()))
    }
}

fn name_in(path: &str) -> &str {
    path.rsplit(std::path::is_separator).next().unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    /// With a sheet of one run, `a.raw`, whose two columns are named and filled so.
    fn with_sheet<T>(columns: [(&str, &str); 2], act: impl Fn(&ContextSource<'_>) -> T) -> T {
        let sheet = tempfile::NamedTempFile::new().unwrap();
        let [(one, first), (other, second)] = columns;
        let header =
            format!("characteristics[{one}]\tcharacteristics[{other}]\tcomment[data file]");
        std::fs::write(&sheet, format!("{header}\n{first}\t{second}\ta.raw\n")).unwrap();
        let command = ContextFlags::augment_args(clap::Command::new("deposit"));
        let given = command.get_matches_from(["", "--sdrf", sheet.path().to_str().unwrap()]);
        act(&ContextFlags::from_arg_matches(&given).unwrap().read().unwrap())
    }

    #[test]
    fn a_replacement_inherits_no_field_that_the_sheet_withholds() {
        let columns = [("disease", "anonymized"), ("country", "not available")];
        let fields = with_sheet(columns, |source| source.of_upload("a.mgf").unwrap());
        assert_eq!(fields, ["country", "disease"].map(|it| (it.to_owned(), String::new())).into());
    }

    #[test]
    fn a_run_that_is_not_synthetic_loses_that_origin_and_no_other() {
        with_sheet([("disease", ""), ("synthetic peptide", "not synthetic")], |source| {
            for (origin, kept) in [
                ("Synthetic", None),
                ("clinical", Some("clinical")),
                ("clinical | synthetic|cultured", Some("clinical | cultured")),
            ] {
                let earlier = DepositContext::default().with([(Field::Origin, origin)]).unwrap();
                assert_eq!(source.apply("a.mgf", &earlier).unwrap().get(Field::Origin), kept);
            }
            assert!(!source.of_upload("a.mgf").unwrap().contains_key("origin"));
        });
    }
}
