//! When an instrument began to measure a run.

use std::io::Read;

use crate::Format;
use crate::lines::Lines;
use crate::problem::{Fault, FileError};
use crate::xml::{Elements, Step};

/// These copy the time from the instrument's file. Another program may write the time at which it ran.
const FAITHFUL_CONVERTERS: [&str; 2] = ["pwiz", "ThermoRawFileParser"];

/// An mzML file's `startTimeStamp`, if only ProteoWizard and ThermoRawFileParser have processed it.
pub fn start_of_run(
    source: impl Read + Send,
    file_name: &str,
) -> Result<Option<String>, FileError> {
    let mut lines = Lines::open(source, file_name)?;
    if Format::detect(&mut lines, file_name)? != Format::MzMl {
        return Ok(None);
    }
    Ok(read_start(Elements::new(lines)).unwrap_or(None))
}

/// Of joined documents, the earliest counts.
fn read_start(mut elements: Elements<'_>) -> Result<Option<String>, Fault> {
    let (mut starts, mut has_converter) = (Vec::new(), false);
    loop {
        match elements.next()? {
            Step::Open(element) if element.name() == "processingMethod" => {
                let software = element.text("softwareRef")?;
                if !FAITHFUL_CONVERTERS.iter().any(|name| software.starts_with(name)) {
                    return Ok(None);
                }
                has_converter = true;
            }
            Step::Open(element) if element.name() == "run" => {
                let start = element.attribute("startTimeStamp")?.map(String::from);
                starts.push(start.filter(|_| std::mem::take(&mut has_converter)));
            }
            Step::End => return Ok(starts.into_iter().min().flatten()),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(converters: &[&str], start: &str) -> String {
        let method = |name| format!(r#"<processingMethod softwareRef="{name}"/>"#);
        let methods = String::from_iter(converters.iter().map(method));
        format!(r#"<mzML>{methods}<run startTimeStamp="{start}"></run></mzML>"#)
    }

    #[test]
    fn only_a_time_that_was_copied_from_the_instrument_counts() {
        let start = |file: String| start_of_run(file.as_bytes(), "run").unwrap();
        assert_eq!(start(run(&["ThermoRawFileParser", "pwiz_3.0"], "2027")).unwrap(), "2027");
        assert_eq!(start(run(&["pwiz"], "2027") + &run(&["pwiz"], "2026")).unwrap(), "2026");
        assert_eq!(start(run(&["pwiz"], "2027") + &run(&[], "2027")), None);
        assert_eq!(start(run(&["pwiz", "script"], "2027")), None);
        assert_eq!(start("BEGIN IONS\nEND IONS\n".into()), None);
    }
}
