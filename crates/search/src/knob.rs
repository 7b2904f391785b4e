//! For comparisons only: settings that change while a mesh runs, from the file that `SM_KNOBS` names.

use std::collections::HashMap;
use std::sync::{LazyLock, RwLock};

fn read() -> HashMap<String, f64> {
    let text = std::env::var("SM_KNOBS").ok().and_then(|path| std::fs::read_to_string(path).ok());
    let pairs = text.iter().flat_map(|it| it.split([',', '\n'])).filter_map(|it| it.split_once('='));
    pairs.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect()
}

pub(crate) fn get(name: &str) -> Option<f64> {
    static KNOBS: LazyLock<RwLock<Vec<(String, f64)>>> = LazyLock::new(|| {
        std::thread::spawn(|| {
            loop {
                std::thread::sleep(std::time::Duration::from_millis(300));
                *KNOBS.write().unwrap() = Vec::from_iter(read());
            }
        });
        RwLock::new(Vec::from_iter(read()))
    });
    KNOBS.read().unwrap().iter().find(|it| it.0 == name).map(|it| it.1)
}
