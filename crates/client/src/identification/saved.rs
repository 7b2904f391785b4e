//! All that a run's results were made from, so that `identify --merge` can pool it with others.
//!
//! It is gzipped JSON: a line for the [`Head`], and then one for each spectrum. Every later release
//! must read it, so a field may be added only with a default.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use api::{Coverage, SearchRequest};
use flate2::read::MultiGzDecoder;
use flate2::{Compression, GzBuilder};
use serde::{Deserialize, Serialize};

use super::packed::WholeHit;
use super::reach::KeptDeposits;
use super::reference::Reference;
use super::{AssessedScan, Identification, Marks, outputs};
use crate::Variant;
use crate::summary::SavedSummary;

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    format: u32,
    pub version: String,
    /// Without spectra.
    pub request: SearchRequest,
    pub fdr: f64,
    pub files: Vec<SavedFile>,
    pub fasta: Option<Location>,
    pub background: Option<Location>,
    pub reference: Option<Reference>,
    pub summary: SavedSummary,
    pub labs_with_nameless_hits: BTreeSet<String>,
    pub notes: Vec<String>,
    pub variants: Option<(SavedSummary, Vec<Variant>)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SavedFile {
    pub location: Location,
    pub spectra: usize,
    pub coverage: Arc<Coverage>,
    pub marks: Marks,
    #[serde(default)]
    pub kept: Arc<KeptDeposits>,
}

/// A path as it was given, and from the root.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Location {
    pub given: String,
    pub absolute: String,
}

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let settings = &run.settings;
    let location = |path: &std::path::Path| {
        let absolute = settings.location_of(path)?.to_string_lossy().into_owned();
        io::Result::Ok(Location { given: path.to_string_lossy().into_owned(), absolute })
    };
    let mut files = Vec::new();
    for (number, (path, file)) in settings.files.iter().zip(&run.files).enumerate() {
        let (spectra, coverage) = (file.spectra, file.coverage.clone());
        let marks = run.marks.get(number).cloned().unwrap_or_default();
        files.push(SavedFile {
            location: location(path)?,
            spectra,
            coverage,
            marks,
            kept: file.kept.clone(),
        });
    }
    let head = Head {
        format: FORMAT,
        version: env!("CARGO_PKG_VERSION").to_owned(),
        request: settings.request.clone(),
        fdr: settings.fdr,
        files,
        fasta: settings.fasta.as_deref().map(location).transpose()?,
        background: settings.background.as_deref().map(location).transpose()?,
        reference: run.reference.clone(),
        summary: run.summary.clone().into(),
        labs_with_nameless_hits: run.labs_with_nameless_hits.clone(),
        notes: run.notes.clone(),
        variants: run.variants.as_ref().map(|it| (it.summary.clone().into(), it.found.clone())),
    };
    let packing = GzBuilder::new().comment(outputs::SAVED.sign).write(out, Compression::fast());
    let mut out = BufWriter::with_capacity(1 << 16, packing);
    serde_json::to_writer(&mut out, &head)?;
    for place in 0..run.spectra.len() {
        out.write_all(b"\n")?;
        serde_json::to_writer(&mut out, &run.record(place))?;
    }
    out.into_inner().map_err(io::IntoInnerError::into_error)?.finish().map(drop)
}

/// Gives `take` each spectrum, in the order of the files.
pub(super) fn read(
    saved: impl Read,
    mut take: impl FnMut((AssessedScan, Option<WholeHit>)),
) -> io::Result<Head> {
    #[derive(Deserialize)]
    struct Version {
        format: u32,
        version: String,
    }
    let damaged = || io::Error::other("it is damaged; copy it again, or repeat that run");
    let mut lines = BufReader::with_capacity(1 << 16, MultiGzDecoder::new(saved)).lines();
    let mut next_line = || lines.next().and_then(Result::ok).ok_or_else(damaged);
    let first = next_line()?;
    let Version { format, version } = serde_json::from_str(&first).map_err(|_| damaged())?;
    if format > FORMAT {
        let version = crate::printable(&version);
        return Err(io::Error::other(format!("it is from the later release {version}; upgrade")));
    }
    let head: Head = serde_json::from_str(&first).map_err(|_| damaged())?;
    for (number, file) in head.files.iter().enumerate() {
        for _ in 0..file.spectra {
            let record: (AssessedScan, Option<WholeHit>) =
                serde_json::from_str(&next_line()?).map_err(|_| damaged())?;
            let (AssessedScan { scan, assessment, .. }, hit) = &record;
            let has_match = |it: &api::Winner| {
                hit.is_some()
                    && assessment.target.as_ref().is_some_and(|to| to.peptide == it.peptide)
            };
            if scan.file != number || !assessment.winner.iter().all(|it| it.decoy || has_match(it))
            {
                return Err(damaged());
            }
            take(record);
        }
    }
    let mut variants = head.variants.iter().flat_map(|it| &it.1);
    let is_sound = lines.next().is_none()
        && variants.all(|it| it.file < head.files.len())
        && head.reference.is_some() == head.fasta.is_some()
        && head.fdr > 0.0
        && head.fdr < 1.0;
    is_sound.then_some(head).ok_or_else(damaged)
}
