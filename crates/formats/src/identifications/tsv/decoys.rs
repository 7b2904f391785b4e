//! Whether a row is a decoy's, by its marks or its proteins.

use super::{Cells, leave_out};
use crate::fields;
use crate::identifications::role::Role;
use crate::identifications::row::Match;
use crate::peptide::Notation;
use crate::problem::Fault;
use crate::protein_fields::{ProteinFields, lists_accessions};
use crate::proteins::{Proteins, is_decoy_protein, may_name_a_target};

impl Cells<'_> {
    /// `None` if the columns of marks are blank. `is_tie` says that the row has several peptides.
    pub(super) fn marked_as_decoy(&self, is_tie: bool) -> Result<Option<bool>, String> {
        let read = |column, flag, decoy: &str, target: &str| {
            let Some(cell) = self.row.text(column) else { return Ok(None) };
            let verdict = |mark: &str| {
                let is_in = |marks: &str| marks.split(' ').any(|it| it.eq_ignore_ascii_case(mark));
                (is_in(decoy) || is_in(target)).then(|| is_in(decoy))
            };
            // MetaMorpheus has a mark for each of a peptide's proteins: `T|D`. One peptide that a
            // target shares is a target, but a tie with a decoy's other peptide is lost.
            let mut marks = cell.split('|').map(|mark| verdict(mark.trim_end_matches(".0")));
            let is_decoy = marks.try_fold(!is_tie, |so_far, mark| {
                Some(if is_tie { so_far | mark? } else { so_far & mark? })
            });
            is_decoy.map(Some).ok_or_else(|| {
                let what = format!("marks neither a decoy ({decoy}) nor a target ({target})");
                format!("{}; {}", self.row.complaint(column, &what), leave_out(flag))
            })
        };
        let (decoy, target) = match self.columns.has_initials {
            true => ("1 true yes y + decoy d", "0 false no n - target t c target+decoy"),
            false => (fields::DECOY_MARKS, fields::TARGET_MARKS),
        };
        let mut by_mark = None;
        for &column in &self.columns.decoy_marks {
            by_mark = by_mark.max(read(Some(column), "decoy", decoy, target).map_err(|why| {
                format!("{why}. If T marks its targets, add --column label=NAME to that")
            })?);
        }
        let label = self.columns.of(Role::Label);
        Ok(by_mark.max(read(label, "label", "-1 false f decoy d", "1 +1 true t target c")?))
    }

    /// One in doubt counts as a decoy in an estimate of q-values, and is a problem if it passes.
    pub(super) fn judge_by_proteins(&self, found: &mut Match) {
        let column = self.columns.of(Role::Proteins);
        let runs_on = self.row.overflow().filter(|_| column == Some(self.columns.count - 1));
        let list = Vec::from_iter(self.row.text(column).into_iter().chain(runs_on)).join("\t");
        let proteins = self.proteins_in(&list);
        found.decoy = proteins != Proteins::Target;
        found.may_be_target = found.decoy && may_name_a_target(&list);
        let what = "is a decoy whose description may hide a target; name what parts two proteins \
                    with --protein-separator";
        found.fault = (proteins == Proteins::InDoubt).then(|| self.row.complaint(column, what));
        if !found.decoy && self.row.overflow().next().is_none() {
            self.judge_by_all_lists(found);
        }
    }

    fn proteins_in(&self, list: &str) -> Proteins {
        let of_engine = (self.columns.notation == Notation::Peaks).then_some(':');
        let is_decoy = |name: &str| is_decoy_protein(name, self.readers());
        match self.rules.protein_separator.or(of_engine) {
            Some(separator) => Proteins::of(list.split([separator, '\t']), is_decoy),
            None => Proteins::in_list(list, &[',', ';', '\t'], is_decoy),
        }
    }

    /// Such a list has kept its marks, so its target is a real one.
    fn has_decoy_and_target(&self, list: &str) -> bool {
        let mut names = list.split(self.rules.protein_separator.map_or([',', ';'], |it| [it; 2]));
        names.any(|it| {
            Proteins::in_free_text(it.as_bytes(), self.readers()) == Proteins::Decoy
                && is_decoy_protein(it.trim(), self.readers())
        }) && self.proteins_in(list) == Proteins::Target
    }

    /// As in a library, since a tool may keep a decoy's mark in only one of its columns.
    fn judge_by_all_lists(&self, found: &mut Match) {
        let (mut fields, mut may_be_target) = (ProteinFields::of_match(), true);
        for &column in &self.columns.protein_lists {
            let list = self.row.text(Some(column)).unwrap_or_default();
            if lists_accessions(self.row.title(column).as_bytes())
                && self.has_decoy_and_target(&list)
            {
                return;
            }
            may_be_target &= may_name_a_target(&list);
            for part in list.split(|letter| Some(letter) == self.rules.protein_separator) {
                fields.add(self.row.title(column).as_bytes(), part.as_bytes(), self.readers());
            }
        }
        let verdict = fields.verdict();
        found.decoy = verdict != Ok(Proteins::Target);
        found.may_be_target = found.decoy && may_be_target;
        let doubt = (verdict == Ok(Proteins::InDoubt)).then_some(Fault::MayBeDecoy);
        found.fault = verdict.err().or(doubt).map(|fault| fault.to_string());
    }
}
