//! Telling an upload from the deposits that may have its spectra under another digest.
//!
//! Earlier releases converted the same files into other bytes, and recorded no sources. And a copy
//! of a run has other sources. The lab looks for the run's spectra in the deposits that it holds,
//! and asks the curator about the rest. All of this blocks.

use std::collections::BTreeSet;

use api::{DepositName, Question, Replace};
use library::Digest;

use super::error::DepositError;
use super::known_files::name_of;
use super::parse::DepositRequest;
use super::samples::{Samples, repeated_by};
use crate::machine::{ListedDeposit, ToCompare};
use crate::storage::Storage;

const MAX_NUMBERS_SHOWN: usize = 20;

/// The deposits that an upload may be.
pub struct Doubts<'a> {
    /// They have some of its spectra.
    same: Vec<&'a ListedDeposit>,
    /// The lab no longer has their spectra, or they have its name.
    possible: Vec<&'a ListedDeposit>,
    /// The one that is the same, if there is no other, it has the upload's name and it is not retired.
    /// One of another name may be a larger library, which only its number may withdraw.
    known: Option<&'a ListedDeposit>,
    unrecorded: &'a [Digest],
    /// A node that has not answered since the upgrade may hold one.
    has_unheard_node: bool,
}

impl<'a> Doubts<'a> {
    pub fn about(
        request: &DepositRequest,
        earlier: &'a ToCompare,
        has_unheard_node: bool,
        (disk, samples): (&Storage, &Samples),
    ) -> Result<Doubts<'a>, DepositError> {
        let (mut sampled, mut possible) = (Vec::new(), BTreeSet::new());
        let mut namesakes = BTreeSet::new();
        for (place, deposit) in earlier.recorded.iter().enumerate() {
            let (sample, record) = (samples.of(disk, deposit), &deposit.record);
            let name = disk.names.open(record).or_else(|| disk.library.name_of(&record.digest));
            namesakes.extend(name.filter(|name| *name == request.name).map(|_| place));
            possible.extend((sample.is_none() || namesakes.contains(&place)).then_some(place));
            sampled.extend(sample.map(|sample| (place, sample)));
        }
        let same = BTreeSet::from_iter(repeated_by(request, &sampled)?);
        let deposit_at = |place: &usize| &earlier.recorded[*place];
        let only = same.first().filter(|place| same.len() == 1 && namesakes.contains(place));
        Ok(Doubts {
            known: only.map(deposit_at).filter(|deposit| !deposit.is_retired),
            possible: possible.difference(&same).map(deposit_at).collect(),
            same: same.iter().map(deposit_at).collect(),
            unrecorded: &earlier.unrecorded,
            has_unheard_node,
        })
    }

    /// Gives the deposit that is to be replaced, if the curator's answer leaves no doubt.
    pub fn settle(mut self, request: &DepositRequest) -> Result<Option<Digest>, DepositError> {
        let answer = &request.answer;
        self.same.retain(|deposit| !answer.beside.contains(&deposit.record.number));
        let replaced = match answer.replace {
            Some(Replace::Deposit(number)) => {
                let mut all = self.same.iter().chain(&self.possible);
                let named = all.find(|deposit| deposit.record.number == number);
                Some(&named.ok_or(DepositError::NotOfTheseFiles(number))?.record)
            }
            Some(Replace::Known) => {
                self.known.filter(|_| !self.same.is_empty()).map(|it| &it.record)
            }
            None => None,
        };
        self.same.retain(|deposit| Some(&deposit.record) != replaced);
        let names =
            |all: &[&ListedDeposit]| Vec::from_iter(all.iter().map(|it| name_of(&it.record)));
        let mut question = Question { same: names(&self.same), ..Question::default() };
        // Files that are one deposit are none of the others.
        if !answer.new && replaced.is_none() {
            let unrecorded = self.unrecorded.iter().map(|digest| library::hex(digest));
            let unnumbered = unrecorded.chain(self.has_unheard_node.then(String::new));
            question.possible = names(&self.possible);
            question.possible.extend(unnumbered.map(|digest| DepositName { deposit: 0, digest }));
        }
        match question == Question::default() {
            true => Ok(replaced.map(|record| record.digest)),
            false => Err(DepositError::Asks(self.in_words(), question)),
        }
    }

    fn in_words(&self) -> String {
        if let Some(first) = self.same.first() {
            let number = first.record.number;
            let replace = match self.known.is_some() {
                true => "--replace".to_owned(),
                false => format!("--replace={number}"),
            };
            return format!(
                "these files have spectra of {}, so nothing was \
                 deposited. To withdraw deposit {number} and deposit the files as they are read \
                 now, add {replace}. To keep it and deposit them too, add --beside {number}",
                list(&self.same)
            );
        }
        let mut all = Vec::from_iter((!self.possible.is_empty()).then(|| list(&self.possible)));
        all.extend(self.unrecorded.first().map(|_| "a withdrawn file without a number".to_owned()));
        all.extend(
            self.has_unheard_node
                .then(|| "an upload on a node that has not answered since the upgrade".to_owned()),
        );
        let mut words = format!(
            "the lab cannot tell whether these files were deposited before, so nothing \
             was deposited. They may be {}. If they were never deposited, add --new",
            all.join(", or ")
        );
        // It offers no number, since one that is copied blindly would withdraw another run.
        if !self.possible.is_empty() {
            words += ". If they are such a deposit, make sure of its number in `spectramesh lab \
                      deposits`. To withdraw it for good and publish them in its place, add \
                      --replace=NUMBER";
        }
        words
    }
}

fn list(deposits: &[&ListedDeposit]) -> String {
    let describe = |deposit: &&ListedDeposit| {
        let state = match deposit {
            ListedDeposit { is_withdrawn: true, .. } => " (withdrawn)",
            ListedDeposit { is_retired: true, .. } => " (retired)",
            ListedDeposit { is_lost: true, .. } => " (lost)",
            _ => "",
        };
        format!("{}{state}", deposit.record.number)
    };
    let shown = Vec::from_iter(deposits.iter().take(MAX_NUMBERS_SHOWN).map(describe)).join(", ");
    match deposits.len().saturating_sub(MAX_NUMBERS_SHOWN) {
        0 => format!("deposit {shown}"),
        more => format!("deposit {shown} and {more} more"),
    }
}
