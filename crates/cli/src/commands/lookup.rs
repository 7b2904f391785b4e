//! `spectramesh lookup`: which labs hold a peptide, or which parts of some proteins.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use api::{
    Coverage, Digest, LabCount, LookupAnswer, LookupRequest, SearchRequest, SequencesRequest,
    Status,
};
use client::proteins::ProteinReport;
use client::{FILTER_HINT, Gateways, describe_shares, list_shares, printable};

use super::search::{INCOMPLETE, draft_of, fail_for_want_of_labs};
use crate::connection::Connection;
use crate::filter_flag::FilterFlag;
use crate::output::warn;
use crate::protein_input::ProteinInput;
use crate::same_file::is_same_file;

/// 2,000 sequences may have a long answer.
const PROTEINS_DEADLINE_MS: i64 = 5000;

type Writer = fn(&ProteinReport, &mut dyn io::Write) -> io::Result<()>;

#[derive(clap::Args)]
pub struct Arguments {
    /// In ProForma, as in `PEM[Oxidation]K`. For a bare sequence, such as LVNELTEFAK, its other forms
    /// are listed too, with I and L alike.
    #[arg(required_unless_present = "fasta", conflicts_with = "fasta")]
    peptide: Option<String>,
    /// With --fasta: also write each peptide to a .tsv, .parquet or .json file, or a picture to a .svg file. It may be repeated.
    #[arg(short, long, value_name = "OUT", conflicts_with = "peptide")]
    output: Vec<PathBuf>,
    /// Print the answer as JSON.
    #[arg(long)]
    json: bool,
    /// How long to wait for slow labs [default: 1000, and 5000 with --fasta].
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<i64>,
    /// Exit with 3 if a lab is not covered.
    // It lets a script tell "nobody has it" from "a lab was missing", which is nothing to measure.
    // It is off because some lab is often stalled. Turn it on when absence matters. See
    // journal/whole-runs.md.
    #[arg(long)]
    require_complete: bool,
    #[command(flatten)]
    filter: FilterFlag,
    #[command(flatten)]
    proteins: ProteinInput,
    #[command(flatten)]
    connection: Connection,
    /// With --mesh: as which of its researchers [default: the first].
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let gateways =
        Gateways::new(arguments.connection.to_gateways(arguments.researcher.as_deref())?)?;
    let (coverage, is_answered) = match arguments.proteins.digest()? {
        Some(digest) => look_up_proteins(&arguments, &gateways, digest).await?,
        None => look_up_peptide(&arguments, &gateways).await?,
    };
    if !is_answered {
        return Ok(fail_for_want_of_labs());
    }
    Ok(if arguments.falls_short(&coverage) {
        ExitCode::from(INCOMPLETE)
    } else {
        ExitCode::SUCCESS
    })
}

impl Arguments {
    fn falls_short(&self, coverage: &Coverage) -> bool {
        self.require_complete && !coverage.has_all_wanted()
    }
}

/// Returns the coverage, and whether any lab answered.
async fn look_up_proteins(
    arguments: &Arguments,
    gateways: &Gateways,
    digest: Digest,
) -> anyhow::Result<(Coverage, bool)> {
    // Made first, so that a wrong name does not waste the budget.
    let open = |path| anyhow::Ok((path, writer_of(path, &arguments.proteins)?, draft_of(path)?));
    let drafts: Vec<_> =
        arguments.output.iter().map(PathBuf::as_path).map(open).collect::<Result<_, _>>()?;
    let deadline_ms = arguments.deadline_ms.or(Some(PROTEINS_DEADLINE_MS));
    let (filter, context) = (arguments.filter.filter(), Some(true));
    let options = SequencesRequest { deadline_ms, filter, context, ..Default::default() };
    let (sequences, filter) = (digest.sequences(), options.filter.clone());
    let choice = SearchRequest { deadline_ms, filter, ..Default::default() };
    let watch = &mut client::FilterWatch::default();
    gateways.corrected_labs(&choice, watch).await?;
    let mut run = gateways.lookup_all(&sequences, &options).await?;
    let uneven = gateways.uneven_labs(&choice, watch, &run.summary.coverage.covered).await?;
    if let Some(warning) = uneven.warning() {
        run.summary.uneven_coverage = true;
        warn(&warning);
    }
    if options.filter.is_some() && run.labs.is_empty() {
        warn(FILTER_HINT);
    }
    let report = ProteinReport { digest, run };
    let (summary, mut shown) = (&report.run.summary, Vec::new());
    if arguments.json {
        report.write_json(&mut shown)?;
    } else {
        if report.run.is_answered {
            report.write_text(&mut shown)?;
        }
        let kind = match arguments.proteins.semi_tryptic {
            true => "sequences were asked for.",
            false => "tryptic sequences were asked for. --semi-tryptic may find more.",
        };
        let coverage = describe_coverage(summary.status, &summary.coverage, &summary.contacts)?;
        shown.extend(format!("{} {kind}\n{coverage}", summary.spectra).bytes());
        if summary.uneven_coverage {
            shown.extend(b"They were not all looked up in the same deposits.\n");
        }
    }
    for (path, write, mut draft) in drafts.into_iter().filter(|_| report.run.is_answered) {
        let mut bytes = Vec::new();
        let written =
            write(&report, &mut bytes).and_then(|()| io::Write::write_all(&mut draft, &bytes));
        written
            .and_then(|()| draft.commit())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    match io::Write::write_all(&mut io::stdout(), &shown) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        written => written?,
    }
    Ok((report.run.summary.coverage, report.run.is_answered))
}

fn writer_of(path: &Path, input: &ProteinInput) -> anyhow::Result<Writer> {
    let is_an_input = input.fasta.iter().chain(&input.background).any(|it| is_same_file(it, path));
    ensure!(!is_an_input, "{} is a file of proteins; give -o another name", path.display());
    Ok(match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("tsv") => ProteinReport::write_tsv,
        Some("parquet") => ProteinReport::write_parquet,
        Some("json") => ProteinReport::write_json,
        Some("svg") => ProteinReport::write_svg,
        _ => bail!(
            "the name {}, given with -o, must end in .tsv, .parquet, .json or .svg",
            path.display()
        ),
    })
}

async fn look_up_peptide(
    arguments: &Arguments,
    gateways: &Gateways,
) -> anyhow::Result<(Coverage, bool)> {
    let Arguments { json, deadline_ms, .. } = *arguments;
    let request = LookupRequest {
        peptide: arguments.peptide.clone(),
        deadline_ms,
        sequence: None,
        filter: arguments.filter.text(),
        context: Some(true),
    };
    let answer = gateways.lookup(&request).await?;
    if request.filter.is_some() && answer.labs.is_empty() {
        warn(FILTER_HINT);
    }
    let has_no_lab = answer.coverage.covered.is_empty();
    let falls_short = has_no_lab || !answer.coverage.has_all_wanted();
    // Saying that no lab holds it would be taken for an answer about the peptide that was meant.
    let is_misspelt = answer.labs.is_empty() && !answer.warnings.is_empty() && !falls_short;
    if json {
        println!("{}", serde_json::to_string(&answer)?);
    } else if !is_misspelt {
        print!("{}", describe(&answer)?);
    }
    let warnings = printable(&answer.warnings.join(" ")).to_string();
    ensure!(!is_misspelt, "the peptide may be misspelt. {warnings}");
    if !warnings.is_empty() {
        eprintln!("warning: {warnings}");
    }
    Ok((answer.coverage, !has_no_lab))
}

fn describe(answer: &LookupAnswer) -> Result<String, std::fmt::Error> {
    let LookupAnswer { status, coverage, peptide, labs, other_forms, contacts, deposits, .. } =
        answer;
    let contact = |lab| printable(contacts.get(lab).map_or("", String::as_str));
    let covered = coverage.covered.len();
    let mut text = String::new();
    writeln!(text, "{} is at {} of the {covered} labs covered.", printable(peptide), labs.len())?;
    let mut labs = Vec::from_iter(labs);
    labs.sort_by_key(|count| Reverse(count.spectra));
    if let Some(width) = labs.iter().map(|count| count.lab.len()).max() {
        writeln!(text, "\n{:width$}  {:>9}  contact", "lab", "spectra")?;
        for LabCount { lab, spectra, by_context, .. } in labs {
            writeln!(text, "{lab:width$}  {spectra:>9}  {}", contact(lab))?;
            text += &list_shares(&describe_shares(lab, by_context, deposits));
        }
    }
    if let Some(width) = other_forms.iter().map(|count| count.lab.len()).max() {
        let forms = other_forms.iter().flat_map(|count| count.forms.keys());
        let form_width = forms.map(|form| form.chars().count()).max().unwrap_or(0);
        writeln!(text, "\nOther forms of its sequence are at {} of them.", other_forms.len())?;
        writeln!(text, "\n{:width$}  {:>9}  {:form_width$}  contact", "lab", "spectra", "form")?;
        for LabCount { lab, forms, by_context, .. } in other_forms {
            for (form, spectra) in forms {
                let form = printable(form);
                writeln!(text, "{lab:width$}  {spectra:>9}  {form:form_width$}  {}", contact(lab))?;
            }
            text += &list_shares(&describe_shares(lab, by_context, deposits));
        }
    }
    Ok(text + "\n" + &describe_coverage(*status, coverage, contacts)?)
}

fn describe_coverage(
    status: Status,
    coverage: &Coverage,
    contacts: &BTreeMap<String, String>,
) -> Result<String, std::fmt::Error> {
    let contact = |lab| printable(contacts.get(lab).map_or("", String::as_str));
    let (covered, missing) = (coverage.covered.len(), coverage.missing.len());
    let mut text = String::new();
    writeln!(text, "{}: {covered} of {} labs covered.", status.as_str(), covered + missing)?;
    for (lab, reason) in &coverage.missing {
        writeln!(text, "{lab} is missing ({reason}), and may hold it. {}", contact(lab))?;
    }
    for declined in &coverage.declined {
        writeln!(text, "{}", printable(&declined.detail))?;
    }
    if coverage.stale_members {
        writeln!(
            text,
            "The gateway has not heard from the directory lately; a new lab may be unlisted."
        )?;
    }
    Ok(text)
}
