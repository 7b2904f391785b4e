//! The curator's own commands, which convert a vendor's file or search a run.
//!
//! They write into a hidden folder, and what they make is moved into sight only once they have
//! succeeded. So the files themselves say what is done, and a restart repeats nothing.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use formats::{Identifications, LibraryItem};

use super::folder::{
    Folder, Stamp, is_named_like_a_table, is_named_like_raw_data, is_named_like_spectra, plain_name,
};
use super::marks::run_of;
use super::pairing::{NO_TABLE, Step};
use super::scratch::Scratch;
use super::source_notes::{Note, SourceNotes};

const HEADING: &str = "Converting and searching";
const RUN_ENDINGS: [&str; 3] = [".mzml", ".mzxml", ".mgf"];
/// So much of what a failed command has printed is shown.
const SHOWN_BYTES: u64 = 1500;

#[derive(clap::Args)]
pub struct ToolFlags {
    /// A shell command that turns a vendor's file or folder into mzML, mzXML or MGF. It gets that
    /// as "$1", an empty folder to write into as "$2", and the run's name as "$3". A command without
    /// a $ gets the first two appended.
    #[arg(long, value_name = "COMMAND", help_heading = HEADING)]
    convert: Option<String>,
    /// Likewise, a command that searches a run which has no identifications yet, and writes them.
    #[arg(long, value_name = "COMMAND", help_heading = HEADING)]
    search: Option<String>,
    /// Keep what those make here, and not in FOLDER. This folder is watched too.
    #[arg(long, value_name = "DIR", help_heading = HEADING)]
    pub output: Option<PathBuf>,
}

/// Work that is nearer to a deposit comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tool {
    Search,
    Convert,
}

pub struct Job {
    pub tool: Tool,
    pub input: PathBuf,
    /// Why it fails without being run.
    pub objection: Option<String>,
    stamp: Stamp,
}

pub struct Tools {
    flags: ToolFlags,
    output: PathBuf,
    /// Each file gets one try, until it changes.
    tried: HashSet<(PathBuf, Stamp)>,
    /// The MGF files that have been read to their ends, and name no peptide.
    unlabelled: HashSet<(PathBuf, Stamp)>,
    notes: SourceNotes,
}

impl Tools {
    pub fn new(flags: ToolFlags, folder: &Path, is_dry_run: bool) -> Tools {
        let output = flags.output.clone().unwrap_or_else(|| folder.to_owned());
        let notes = SourceNotes::new(output.clone(), is_dry_run);
        Tools { flags, output, tried: HashSet::new(), unlabelled: HashSet::new(), notes }
    }

    pub fn converts(&self) -> bool {
        self.flags.convert.is_some()
    }

    pub fn are_given(&self) -> bool {
        self.converts() || self.flags.search.is_some()
    }

    /// Takes the steps out of a `plan` that must wait for a command, and gives those commands' jobs.
    pub fn take_jobs(&mut self, plan: &mut Vec<Step>, folder: &Folder) -> Vec<Job> {
        let runs = folder.files.keys().filter(|path| self.converts() && is_named_like_a_run(path));
        let runs = HashMap::<_, _>::from_iter(runs.map(|path| (run_of(path), path)));
        let mut jobs = Vec::new();
        plan.retain_mut(|step| {
            let mut objection = None;
            let (tool, input) = match step {
                Step::Leave { file, reason, .. }
                    if self.converts() && is_named_like_raw_data(file) =>
                {
                    if let Some(run) = runs.get(&run_of(&file.with_extension("mgf"))) {
                        objection = self.notes.objection_to(file, run, folder);
                        if objection.is_none() {
                            *reason = format!("its run is taken from {}", run.display());
                            return true;
                        }
                        *reason = format!("{} has its name", run.display());
                    }
                    (Tool::Convert, &*file)
                }
                Step::Leave { file, reason, .. } if reason == NO_TABLE => (Tool::Search, &*file),
                Step::Deposit(it) if it.identifications.is_none() => (Tool::Search, &it.spectra),
                _ => return true,
            };
            let key = (input.clone(), folder.files[input].stamp);
            if self.command(tool).is_none() || self.tried.contains(&key) {
                return true;
            }
            if tool == Tool::Search && !self.unlabelled.contains(&key) {
                if !is_named_like_a_run(input) || names_peptides(input) {
                    self.tried.insert(key);
                    return true;
                }
                self.unlabelled.insert(key.clone());
            }
            jobs.push(Job { tool, input: key.0, objection, stamp: key.1 });
            false
        });
        jobs.sort_by_key(|job| job.tool);
        jobs
    }

    fn command(&self, tool: Tool) -> Option<&str> {
        match tool {
            Tool::Search => self.flags.search.as_deref(),
            Tool::Convert => self.flags.convert.as_deref(),
        }
    }

    /// Returns the files that the job has made.
    pub fn run(&mut self, job: &Job, folder: &Folder, lab: &str) -> anyhow::Result<Vec<PathBuf>> {
        self.tried.insert((job.input.clone(), job.stamp));
        if let Some(objection) = &job.objection {
            bail!("{}", client::printable(objection));
        }
        let scratch = Scratch::new(&self.output, lab).with_context(|| {
            format!("cannot write to {}; name another folder with --output", self.output.display())
        })?;
        self.run_in(&scratch.for_command(), job, folder)
    }

    fn run_in(&self, scratch: &Path, job: &Job, folder: &Folder) -> anyhow::Result<Vec<PathBuf>> {
        let run = run_name(&job.input);
        let (input, output) = (std::path::absolute(&job.input)?, std::path::absolute(scratch)?);
        let command = self.command(job.tool).expect("it has a job");
        execute(command, [input.into(), output.into(), run.clone()])?;
        let note = (job.tool == Tool::Convert).then(|| Note::of(&job.input)).transpose()?;
        ensure!(folder.stamp_of(&job.input) == job.stamp, "the file has changed meanwhile");

        let is_wanted = |path: &PathBuf| match job.tool {
            Tool::Convert => is_named_like_a_run(path),
            Tool::Search => {
                let read = |file| Identifications::read_with(file, "", folder.rules().clone());
                is_named_like_a_table(path) && formats::open(path).and_then(read).is_ok()
            }
        };
        let made = fs::read_dir(scratch)?.map(|file| Ok(file?.path()));
        let made =
            Vec::from_iter(made.collect::<io::Result<Vec<_>>>()?.into_iter().filter(is_wanted));
        match (job.tool, made.len()) {
            (Tool::Convert, 0) => bail!("it has written no mzML, mzXML or MGF file into \"$2\""),
            (Tool::Search, 0) => bail!("it has written no readable identifications into \"$2\""),
            (Tool::Convert, 2..) => bail!("it has written several runs; convert this file by hand"),
            _ => {}
        }
        let keep = |file: &PathBuf| {
            let target = self.output.join(name_for(file, &run, job.tool));
            ensure!(target.symlink_metadata().is_err(), "{} is there already", target.display());
            note.iter().try_for_each(|note| self.notes.write(&job.input, note))?;
            // A file that a power cut has shortened would pass for a whole one.
            File::open(file)?.sync_all().and_then(|()| fs::rename(file, &target))?;
            Ok(target)
        };
        made.iter().map(keep).collect()
    }
}

/// The `arguments` never become part of the command's text, whatever characters they have.
fn execute(command: &str, arguments: [OsString; 3]) -> anyhow::Result<()> {
    let appended = if command.contains('$') { "" } else { r#" "$1" "$2""# };
    let mut printed = tempfile::tempfile().context("cannot make a temporary file")?;
    let mut shell = Command::new("sh");
    shell.arg("-c").arg(format!("{command}{appended}")).arg("sh").args(arguments);
    shell.env_remove("SPECTRAMESH_TOKEN").stdin(Stdio::null());
    let status = shell.stdout(printed.try_clone()?).stderr(printed.try_clone()?).status();
    let status = status.context("cannot start sh")?;
    let (mut end, start) = (Vec::new(), printed.metadata()?.len().saturating_sub(SHOWN_BYTES));
    printed.seek(SeekFrom::Start(start)).and_then(|_| printed.read_to_end(&mut end))?;
    let end = String::from_utf8_lossy(&end);
    let lines = end.lines().filter(|line| !line.trim().is_empty());
    let shown = String::from_iter(lines.map(|line| format!("\n  {}", client::printable(line))));
    ensure!(status.success(), "it has ended with {status}{shown}");
    Ok(())
}

fn is_named_like_a_run(path: &Path) -> bool {
    is_named_like_spectra(path) && RUN_ENDINGS.iter().any(|it| plain_name(path).ends_with(it))
}

/// Whether it is a library. That may begin with decoys, or with spectra that have no peptide.
fn names_peptides(path: &Path) -> bool {
    let rules = formats::PeptideRules { keeps_unidentified: true, ..Default::default() };
    let items = formats::open(path).and_then(|file| formats::read_library(file, ""));
    let is_mgf = plain_name(path).ends_with(".mgf");
    is_mgf
        && items.is_ok_and(|items| {
            items.with_rules(rules).flatten().any(|it| matches!(it, LibraryItem::Entry(_)))
        })
}

/// The file's name without its ending.
fn run_name(path: &Path) -> OsString {
    let is_gzipped = path.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("gz"));
    let plain = if is_gzipped { path.with_extension("") } else { path.to_owned() };
    plain.file_stem().unwrap_or_default().to_owned()
}

/// One by which the file is paired with its `run`, and clashes with no other run's.
fn name_for(made: &Path, run: &OsString, tool: Tool) -> OsString {
    let name = made.file_name().unwrap_or_default().to_string_lossy();
    let own = if tool == Tool::Convert { run_name(made) } else { run.clone() };
    let rest = name.strip_prefix(&format!("{}.", own.to_string_lossy())).unwrap_or(&name);
    let mut whole = run.clone();
    whole.push(format!(".{rest}"));
    whole
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_library_is_known_whatever_its_first_entry_is() {
        let (place, entry) = (tempfile::tempdir().unwrap(), |fields| {
            format!("BEGIN IONS\nPEPMASS=235.634\nCHARGE=2+\n{fields}200.1 5\nEND IONS\n")
        });
        let is_library = |first, last| {
            fs::write(place.path().join("a.mgf"), entry(first) + &entry(last)).unwrap();
            names_peptides(&place.path().join("a.mgf"))
        };
        assert!(
            is_library("SEQ=KPEP\nPROTEIN=rev_P1\n", "SEQ=PEPK\n") && is_library("", "SEQ=PEPK\n")
        );
        assert!(!is_library("", ""));
    }
}
