//! Which of a run's instrument configurations measure in an ion trap.

use std::collections::HashMap;

use crate::problem::Fault;
use crate::xml::Element;

/// A real run has two or three.
const MAX_CONFIGURATIONS: usize = 64;
const ION_TRAPS: [&str; 5] = ["MS:1000264", "MS:1000082", "MS:1000291", "MS:1000083", "MS:1000078"];
/// Orbitrap, ion cyclotron, time of flight and Astral.
const ACCURATE_ANALYSERS: [&str; 4] = ["MS:1000484", "MS:1000079", "MS:1000084", "MS:1003379"];

#[derive(Default)]
pub(super) struct Instruments {
    ion_trap: HashMap<String, bool>,
    open: Option<String>,
    default: Option<String>,
}

impl Instruments {
    pub fn open_element(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        match (element.name(), &self.open) {
            ("instrumentConfiguration", _) => {
                let id = element.attribute("id")?.filter(|id| id.len() <= 1024);
                let has_room = self.ion_trap.len() < MAX_CONFIGURATIONS;
                self.open = id.filter(|_| has_room).map(String::from);
            }
            ("run", _) => {
                self.open = None;
                self.default =
                    element.attribute("defaultInstrumentConfigurationRef")?.map(String::from);
            }
            // In a hybrid, the trap only selects and fragments the ions.
            ("cvParam", Some(id)) => {
                let (accession, _) = element.parameter()?;
                if ACCURATE_ANALYSERS.contains(&&*accession) {
                    self.ion_trap.insert(id.clone(), false);
                } else if ION_TRAPS.contains(&&*accession) {
                    self.ion_trap.entry(id.clone()).or_insert(true);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// A scan that names no configuration has the run's default one.
    pub fn is_ion_trap(&self, configuration: Option<&str>) -> Option<bool> {
        self.ion_trap.get(configuration.or(self.default.as_deref())?).copied()
    }
}
