//! The contexts in an answer. They came with the hits and the counts, so a gateway keeps none.

use std::collections::{BTreeMap, HashMap};

use api::DepositContexts;
use context::DepositContext;
use search::{Answer, Count};

use super::json::{write, write_text};

/// The contexts of the deposits that the hits and the counts name, in order of lab and deposit. One
/// that no curator could have given is left out, as if its lab had sent none.
fn named(answer: &Answer) -> impl Iterator<Item = (&str, u32, DepositContext)> {
    let mut texts = BTreeMap::new();
    for (hit, context) in answer.hits.with_contexts().filter(|(_, context)| !context.is_empty()) {
        texts.entry((hit.lab, hit.deposit)).or_insert(context);
    }
    for (&lab, count) in &answer.counts {
        texts.extend(count.by_context.iter().map(|it| ((lab, it.deposit), it.context.as_bytes())));
    }
    texts.into_iter().filter_map(|((lab, deposit), text)| {
        let context = DepositContext::decode(str::from_utf8(text).ok()?).ok()?;
        Some((&*answer.roster[usize::from(lab)].name, deposit, context))
    })
}

pub fn deposits(answer: &Answer) -> DepositContexts {
    let mut all = DepositContexts::new();
    for (lab, deposit, context) in named(answer) {
        all.entry(lab.to_owned()).or_default().insert(deposit.to_string(), context.to_map());
    }
    all
}

/// Writes those [`deposits`] as a further field, if there are any. As maps they would take ten times
/// the memory.
pub fn write_deposits(json: &mut Vec<u8>, answer: &Answer) {
    let mut last = None;
    for (lab, deposit, context) in named(answer) {
        match last.replace(lab) {
            Some(last) if last == lab => json.push(b','),
            last => {
                let before = if last.is_some() { "}," } else { r#","deposits":{"# };
                write_text(json, before, lab.as_bytes());
                json.extend(b":{");
            }
        }
        write(json, "\"", &deposit);
        write(json, "\":", &context.to_map());
    }
    json.extend(last.map_or(&b""[..], |_| b"}}"));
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
