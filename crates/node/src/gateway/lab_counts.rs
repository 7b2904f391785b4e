//! A look-up's rows as the JSON of [`api::LabCount`]s, written straight from the labs' counts.

use std::collections::{BTreeMap, HashMap};

use api::Problem;
use search::{Answer, Count};
use spectra::residues;

use super::answer_room::AnswerRoom;
use super::contexts::{self, FormShares};
use super::json::{end_with, write, write_text};

/// The most that a row, a form and an entry of `by_context` take beside their names, as a rule.
const ROW_BYTES: usize = 36;
const FORM_BYTES: usize = 6;
const SHARE_BYTES: usize = 16;

/// Which forms of the sequences are counted, and whether they are listed.
#[derive(Clone, Copy)]
pub(super) struct WantedForms<'a> {
    pub wants: &'a dyn Fn(&str) -> bool,
    pub are_listed: bool,
}

impl WantedForms<'_> {
    pub const ALL: WantedForms<'static> = WantedForms { wants: &|_| true, are_listed: true };
}

/// The rows of each sequence, each followed by a comma.
pub(super) struct Rows {
    /// By the sequences' plain spelling: the place of their rows, and how often they were asked for.
    places: HashMap<Vec<u8>, (usize, usize)>,
    rows: Vec<Vec<u8>>,
}

/// One lab's spectra of one form.
struct Form<'a> {
    /// Its sequence's, and how often that is written.
    place: (usize, usize),
    peptide: &'a str,
    spectra: u64,
    /// Among the lab's forms.
    number: u32,
}

impl Rows {
    /// A form that only shares a sequence's key is left out.
    pub fn of(
        answer: &Answer,
        sequences: &[String],
        wanted: WantedForms,
        room: &mut AnswerRoom,
    ) -> Result<Rows, Problem> {
        let mut places = HashMap::new();
        for sequence in sequences {
            let next = (places.len(), 0);
            places.entry(Vec::from_iter(residues(sequence.as_bytes()))).or_insert(next).1 += 1;
        }
        let (mut rows, mut plain, mut forms) = (vec![Vec::new(); places.len()], vec![], vec![]);
        let (mut done, all) = (0, answer.counts.values().map(Count::byte_count).sum());
        for (&ordinal, count) in &answer.counts {
            if count.forms.byte_count() == 0 {
                return Err(Problem::too_large(
                    "the labs hold too many forms of these sequences; ask for fewer at a time",
                ));
            }
            let numbered = count.forms.iter().zip(0..).filter(|((it, _), _)| (wanted.wants)(it));
            forms.clear();
            forms.extend(numbered.filter_map(|((peptide, spectra), number)| {
                plain.clear();
                plain.extend(residues(peptide.as_bytes()));
                Some(Form { place: *places.get(&plain)?, peptide, spectra, number })
            }));
            forms.sort_by_key(|form| form.place);
            let (lab, mut shares) =
                (&answer.roster[usize::from(ordinal)].name, FormShares::of(count));
            for forms in forms.chunk_by(|one, next| one.place == next.place) {
                let (mut spectra, mut by_context) = (0u64, BTreeMap::new());
                for form in forms {
                    spectra = spectra.saturating_add(form.spectra);
                    contexts::add(&mut by_context, shares.take(form.number));
                }
                let ((place, times), listed) =
                    (forms[0].place, if wanted.are_listed { forms } else { &[] });
                let row = Row { lab, spectra, forms: listed, by_context };
                room.take(times * row.usual_bytes())?;
                row.write(&mut rows[place]);
            }
            done += count.byte_count();
            room.project(done, all)?;
        }
        Ok(Rows { places, rows })
    }

    pub fn of_sequence(&self, sequence: &str) -> &[u8] {
        &self.rows[self.places[&Vec::from_iter(residues(sequence.as_bytes()))].0]
    }
}

/// The rows of a look-up of one form, each followed by a comma.
pub(super) fn of_one_form(answer: &Answer, room: &mut AnswerRoom) -> Result<Vec<u8>, Problem> {
    let mut rows = Vec::new();
    for (&ordinal, count) in &answer.counts {
        let (lab, by_context) =
            (&answer.roster[usize::from(ordinal)].name, FormShares::of(count).take(0));
        let row = Row { lab, spectra: count.spectra, forms: &[], by_context };
        room.take(row.usual_bytes())?;
        row.write(&mut rows);
    }
    Ok(rows)
}

/// Writes rows that are each followed by a comma as a list.
pub(super) fn write_list(json: &mut Vec<u8>, before: &str, rows: &[u8]) {
    json.extend_from_slice(before.as_bytes());
    json.push(b'[');
    json.extend_from_slice(rows);
    end_with(json, b']');
}

struct Row<'a> {
    lab: &'a str,
    spectra: u64,
    forms: &'a [Form<'a>],
    by_context: BTreeMap<u32, u64>,
}

impl Row<'_> {
    fn usual_bytes(&self) -> usize {
        let forms: usize = self.forms.iter().map(|form| form.peptide.len() + FORM_BYTES).sum();
        ROW_BYTES + self.lab.len() + forms + SHARE_BYTES * self.by_context.len()
    }

    fn write(&self, json: &mut Vec<u8>) {
        write_text(json, r#"{"lab":"#, self.lab.as_bytes());
        write(json, r#","spectra":"#, &self.spectra);
        if !self.forms.is_empty() {
            json.extend(br#","forms":{"#);
            for form in self.forms {
                write_text(json, "", form.peptide.as_bytes());
                write(json, ":", &form.spectra);
                json.push(b',');
            }
            end_with(json, b'}');
        }
        if !self.by_context.is_empty() {
            write(json, r#","by_context":"#, &self.by_context);
        }
        json.extend(b"},");
    }
}
