//! The flags of `identify`, and the settings and proteins that they give.

use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use api::SearchRequest;
use client::identification::{ProteinFiles, Settings, open_fasta};

use super::variants::VariantPlan;
use crate::connection::Connection;
use crate::earlier_search::EarlierSearch;
use crate::lab_selection::LabSelection;
use crate::run_flags::RunFlags;
use crate::tolerances::Tolerances;

const DEFAULT_DEADLINE_MS: i64 = 5000;
/// A merge would ignore them.
const FLAGS_OF_A_SEARCH: [&str; 15] = [
    "look_up_proteins",
    "variants",
    "skip_invalid",
    "restart",
    "dry_run",
    "precursor_ppm",
    "precursor_da",
    "isotope_errors",
    "fragment_da",
    "fragment_ppm",
    "labs",
    "exclude_labs",
    "as_of",
    "after",
    "conditions",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// MGF, mzML or mzXML, gzipped or not. The q-values are counted over all of them together.
    #[arg(required = true, value_name = "FILE")]
    pub(super) files: Vec<PathBuf>,
    /// Pool the results of earlier runs, as if their files had been given together. Each FILE is
    /// then such a run's folder, and no lab is asked.
    #[arg(long, conflicts_with_all = FLAGS_OF_A_SEARCH)]
    pub(super) merge: bool,
    /// The folder for the tables and the report. An unfinished run there is resumed.
    #[arg(short, long, value_name = "DIR")]
    pub(super) output: PathBuf,
    /// Proteins to find the peptides in, gzipped or not.
    #[arg(long, value_name = "FILE")]
    pub(super) fasta: Option<PathBuf>,
    /// The other proteins that the sample can have, such as the host's. A peptide that they have too counts for no protein of --fasta.
    #[arg(long, value_name = "FILE", requires = "fasta")]
    pub(super) background: Option<PathBuf>,
    /// Send the labs the peptides of --fasta, to tell `not_detected` from `not_searchable` for a protein without a hit.
    // It gives such a protein a negative result. It is off because the labs then learn the sequences,
    // and each costs a spectrum of the budget. Turn it on for proteins that are no secret. See
    // journal/a-samples-own-evidence.md.
    #[arg(long, requires = "fasta")]
    pub(super) look_up_proteins: bool,
    /// Also look for peptides that differ from a library's by one substitution or modification.
    // It found about 180 of 248 planted variants, which a plain search cannot find. It is off because
    // it needs a FASTA file, takes up to three more spectra of the budget for each, and gives no error
    // rate. Turn it on for a strain that no lab may hold. See journal/variants.md.
    #[arg(long, requires = "fasta")]
    pub(super) variants: bool,
    /// The false discovery rate up to which a confident match is identified [default: 0.01].
    #[arg(long, value_name = "RATE")]
    pub(super) fdr: Option<f64>,
    /// Also write each table as Parquet, with a fixed type for each column.
    // The tables of many runs can then be read as one. It is off because most runs are read by
    // people. Turn it on in a pipeline. See journal/typed-tables.md.
    #[arg(long)]
    pub(super) parquet: bool,
    /// Search nothing, but say what the files would cost and whether your budget suffices. Exit with 3 if not.
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Print the counts, the coverage and the warnings as one JSON object.
    #[arg(long)]
    pub(super) json: bool,
    /// Leave faulty spectra out, and list them, instead of stopping.
    // As for `search --skip-invalid`, which says what it gains and why it is off.
    #[arg(long)]
    pub(super) skip_invalid: bool,
    /// Search everything again, even if an unfinished run could be resumed.
    // It lets the whole run see the newest deposits; that gain was not measured. It is off because
    // searching again spends the budget at guarded labs. Turn it on if the unfinished run is old.
    // See journal/identification.md.
    #[arg(long)]
    pub(super) restart: bool,
    #[command(flatten)]
    pub(super) run: RunFlags,
    #[command(flatten)]
    pub(super) options: Options,
    #[command(flatten)]
    pub(super) connection: Connection,
    /// With --mesh: as which of its researchers [default: the first].
    #[arg(long, value_name = "NAME")]
    pub(super) researcher: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Matching")]
pub(super) struct Options {
    #[command(flatten)]
    tolerances: Tolerances,
    /// How long each batch waits for slow labs [default: 5000].
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<i64>,
    #[command(flatten)]
    pub(super) labs: LabSelection,
}

impl Arguments {
    pub(super) fn settings(
        &self,
        earlier: Option<&EarlierSearch>,
        after: Option<&EarlierSearch>,
    ) -> anyhow::Result<Settings> {
        let fdr = self.fdr.or_else(|| earlier?.fdr()).unwrap_or(api::DEFAULT_FDR);
        let given = &self.options;
        let mut request = SearchRequest {
            deadline_ms: given.deadline_ms,
            ..given.tolerances.set_in(given.labs.request(after))
        };
        if let Some(earlier) = earlier {
            request = earlier.repeat_to_identify(request);
        }
        request.deadline_ms.get_or_insert(DEFAULT_DEADLINE_MS);
        let mut settings =
            Settings::new(self.files.clone(), request, fdr).map_err(|it| anyhow!(it.detail))?;
        (settings.fasta, settings.background) = (self.fasta.clone(), self.background.clone());
        settings.looks_up_proteins = self.look_up_proteins;
        Ok(settings)
    }

    pub(super) fn proteins(
        &self,
        request: &SearchRequest,
    ) -> anyhow::Result<Option<GivenProteins>> {
        let Some(path) = &self.fasta else { return Ok(None) };
        let variants = self.variants.then(|| {
            let request = identify::shift_request(request).map_err(|it| anyhow!(it.detail))?;
            // A peptide of the background is no variant of another, so it competes as a parent.
            let mut proteins = open_fasta(path, "--fasta")?;
            if let Some(background) = &self.background {
                proteins = Box::new(
                    proteins.chain(&b"\n"[..]).chain(open_fasta(background, "--background")?),
                );
            }
            let parents = identify::Parents::read(proteins)
                .with_context(|| format!("cannot use {} for --variants", path.display()))?;
            anyhow::Ok(VariantPlan { parents: Arc::new(parents), plan: self.run.plan(request) })
        });
        Ok(Some(GivenProteins {
            variants: variants.transpose()?,
            files: ProteinFiles::open(path, self.background.as_deref())?,
        }))
    }
}

pub(super) struct GivenProteins {
    pub files: ProteinFiles,
    pub variants: Option<VariantPlan>,
}
