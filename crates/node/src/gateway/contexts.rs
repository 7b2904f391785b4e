//! The contexts in an answer. They came with the hits and the counts, so a gateway keeps none.

use std::collections::{BTreeMap, HashMap};

use api::DepositContexts;
use context::DepositContext;
use search::{Answer, Count};

/// The contexts of the deposits that the hits and the counts name. One that no curator could have
/// given is left out, as if its lab had sent none.
pub fn deposits(answer: &Answer) -> DepositContexts {
    let mut texts = HashMap::new();
    for (hit, context) in answer.hits.with_contexts().filter(|(_, context)| !context.is_empty()) {
        texts.entry((hit.lab, hit.deposit)).or_insert(context);
    }
    let mut all = DepositContexts::new();
    let name = |lab: u16| answer.roster[usize::from(lab)].name.to_string();
    for (&lab, count) in &answer.counts {
        texts.extend(count.by_context.iter().map(|it| ((lab, it.deposit), it.context.as_bytes())));
    }
    for ((lab, deposit), text) in texts {
        let context = str::from_utf8(text).ok().and_then(|it| DepositContext::decode(it).ok());
        if let Some(context) = context {
            all.entry(name(lab)).or_default().insert(deposit.to_string(), context.to_map());
        }
    }
    all
}

/// One lab's spectra of each form, by the deposits that stand for their contexts.
pub struct FormShares(HashMap<u32, BTreeMap<u32, u64>>);

impl FormShares {
    pub fn of(count: &Count) -> FormShares {
        let mut by_form = HashMap::<_, BTreeMap<_, _>>::new();
        for share in count.by_context.iter() {
            for (form, spectra) in share.spectra {
                add(by_form.entry(form).or_default(), [(share.deposit, spectra)]);
            }
        }
        FormShares(by_form)
    }

    pub fn take(&mut self, form: u32) -> BTreeMap<u32, u64> {
        self.0.remove(&form).unwrap_or_default()
    }
}

pub fn add(by_context: &mut BTreeMap<u32, u64>, more: impl IntoIterator<Item = (u32, u64)>) {
    for (deposit, spectra) in more {
        let sum = by_context.entry(deposit).or_default();
        *sum = sum.saturating_add(spectra);
    }
}
