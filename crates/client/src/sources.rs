//! The deposits that hits came from. Without any other deposit, the best hits would be the same.

use std::collections::{BTreeMap, BTreeSet};

use api::{Coverage, SpectrumResult};

/// Lab to its deposits with a hit.
#[derive(Clone, Debug, Default)]
pub struct Sources(BTreeMap<String, BTreeSet<u32>>);

impl Sources {
    pub fn note(&mut self, results: &[SpectrumResult]) {
        for hit in results.iter().flat_map(|it| &it.hits) {
            self.0.entry(hit.lab.clone()).or_default().insert(hit.deposit);
        }
    }

    pub fn add(&mut self, other: Sources) {
        for (lab, deposits) in other.0 {
            self.0.entry(lab).or_default().extend(deposits);
        }
    }

    pub fn labs(&self) -> BTreeSet<String> {
        self.0.keys().cloned().collect()
    }

    /// Whether one of them that `batch` searched may have been taken away by `now`.
    pub fn has_lost_one(&self, batch: &Coverage, now: &Coverage) -> bool {
        self.0.iter().filter(|(lab, _)| batch.covered.contains_key(*lab)).any(|(lab, deposits)| {
            let may_be_one = now.retired_omitted.contains_key(lab)
                || now.retired.get(lab).into_iter().flatten().any(|it| deposits.contains(it));
            now.has_taken_out(lab) || (may_be_one && batch.may_have_lost_deposits(lab, now))
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_the_loss_of_a_deposit_with_a_hit_counts() {
        let then = json!({"covered": {"hill": 2, "dale": 2}, "missing": {}});
        let has_lost = |field: &str, value| {
            let mut now = then.clone();
            now[field] = value;
            let [then, now] = [then.clone(), now].map(|it| serde_json::from_value(it).unwrap());
            Sources([("hill".into(), [2].into())].into()).has_lost_one(&then, &now)
        };
        assert!(!has_lost("retired", json!({"hill": [1], "dale": [2]})));
        assert!(has_lost("retired", json!({"hill": [2]})));
        assert!(has_lost("retired_omitted", json!({"hill": {"count": 1, "version": "a"}})));
        assert!(has_lost("covered", json!({"dale": 2})));
    }
}
