//! The report's picture of samples by proteins. It is a table, so its text can be searched and read aloud.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;

use super::Identification;
use super::markup::escape;
use super::study::{Cell, State};

const GROUPS_SHOWN: usize = 60;
const FILES_SHOWN: usize = 200;
const LETTERS_SHOWN: usize = 44;
/// The counts of spectra from which a cell gets the next darker shade.
const SHADES: [usize; 3] = [3, 10, 30];

pub(super) const STYLE: &str = "<style>
.heat { overflow-x: auto; }
.heat table { border-collapse: separate; border-spacing: 2px; }
.heat th, .heat td { padding: 0; border: 0; font-weight: normal; white-space: nowrap; }
.heat thead th { vertical-align: bottom; text-align: center; }
.heat thead span { writing-mode: vertical-rl; transform: rotate(180deg); padding-top: 4px; }
.heat tbody th { position: sticky; left: 0; padding-right: 10px; background: white; color: #17222d; }
.heat td, .key span { min-width: 26px; height: 22px; border-radius: 3px; font-size: 11px; line-height: 22px; text-align: center; }
.key span { display: inline-block; margin: 0 4px 0 12px; vertical-align: middle; }
.detected0 { background: #a9ddd5; } .detected1 { background: #62bdb1; }
.detected2 { background: #0f766e; color: white; } .detected3 { background: #083f3b; color: white; }
.candidate { background: #fdebc8; box-shadow: inset 0 0 0 1px #c98a12; font-style: italic; }
.not_detected { background: #f0f3f5; }
.not_searchable { background: repeating-linear-gradient(135deg, #b4bec7 0 1px, white 1px 5px); }
* { print-color-adjust: exact; }
</style>";

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let (study, files) = (&run.study, &run.files[..run.files.len().min(FILES_SHOWN)]);
    if study.listed.is_empty() {
        return Ok(());
    }
    let own = BTreeSet::from_iter((0..run.files.len()).flat_map(|file| study.own_groups(file)));
    let mut groups = Vec::from_iter(study.listed.iter().map(Vec::as_slice).chain(own));
    groups.sort_by_cached_key(|group| {
        let cells = (0..run.files.len()).map(|file| study.cell(file, group));
        (
            cells.clone().map(|it| it.state).min(),
            Reverse(cells.map(|it| it.claim.spectra).sum::<usize>()),
        )
    });
    writeln!(
        out,
        r#"{STYLE}<h2>Samples by proteins</h2><p>{} of {} protein groups, in {} of {} files; samples.tsv has all. A number counts the spectra of specific peptides. {}
<p class="key"><span class="detected1">7</span>detected <span class="candidate">1</span>candidate <span class="not_detected">&nbsp;</span>not detected
<span class="not_searchable">&nbsp;</span>not searchable: the search could not have found it
<div class="heat"><table><thead><tr><th>"#,
        groups.len().min(GROUPS_SHOWN),
        groups.len(),
        files.len(),
        run.files.len(),
        run.limit_of_samples().unwrap_or_default(),
    )?;
    let folder = common_folder(files.iter().map(|it| Path::new(&it.file)));
    for file in files {
        let name = Path::new(&file.file).strip_prefix(folder).unwrap_or(Path::new(&file.file));
        write!(out, r#"<th scope="col"><span>{}</span>"#, escape(&name.to_string_lossy()))?;
    }
    write!(out, "<tbody>")?;
    for group in groups.into_iter().take(GROUPS_SHOWN) {
        write!(out, "\n<tr><th scope=\"row\">{}", escape(&label_of(run, group)))?;
        for Cell { state, claim, .. } in (0..files.len()).map(|file| study.cell(file, group)) {
            let (name, shade) = (state.as_str(), SHADES.partition_point(|&it| it <= claim.spectra));
            let (q_value, spectra) = (claim.q_value, claim.spectra);
            let title =
                format!("{name}, {} peptides, q-value {q_value:.3}", claim.specific_peptides);
            match state {
                State::Detected => {
                    write!(out, r#"<td class="{name}{shade}" title="{title}">{spectra}"#)
                }
                State::Candidate => write!(out, r#"<td class="{name}" title="{title}">{spectra}"#),
                _ => write!(out, r#"<td class="{name}" title="{name}">"#),
            }?;
        }
    }
    writeln!(out, "</table></div>")
}

fn label_of(run: &Identification, group: &[u32]) -> String {
    let more = match group.len() - 1 {
        0 => String::new(),
        more => format!(" (+{more})"),
    };
    let (accession, description) = run.names_of(group[0]);
    let whole = format!("{accession}{more} {description}");
    match whole.char_indices().nth(LETTERS_SHOWN) {
        Some((end, _)) => format!("{}…", &whole[..end]),
        None => whole,
    }
}

fn common_folder<'a>(files: impl Iterator<Item = &'a Path> + Clone) -> &'a Path {
    let mut folders = files.clone().take(1).flat_map(|first| first.ancestors().skip(1));
    folders.find(|folder| files.clone().all(|it| it.starts_with(folder))).unwrap_or(Path::new(""))
}
