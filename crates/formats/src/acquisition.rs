//! How a spectrum was measured, as far as its file says.

/// `None` always means that the file does not say.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Acquisition {
    pub retention_time_s: Option<f64>,
    /// Whether the peaks are the raw signal, and not centroids.
    pub profile: Option<bool>,
    /// Whether the fragments were measured in an ion trap, and so only to about 0.5 Da.
    pub ion_trap: Option<bool>,
    /// The whole width of the isolation window, in m/z. It is wide in DIA.
    pub isolation_width: Option<f64>,
}

impl Acquisition {
    /// Thermo's filter line, as in `ITMS + c NSI d Full ms2 445.12@cid35.00`, starts with the analyser.
    pub(crate) fn read_filter_line(&mut self, line: &str) {
        match line.split(' ').next() {
            Some("ITMS") => self.ion_trap = Some(true),
            Some("FTMS" | "ASTMS" | "TOFMS") => self.ion_trap = Some(false),
            _ => {}
        }
    }
}

/// A time or a width. One that is malformed or negative is unknown, and does not spoil its spectrum.
pub(crate) fn measure(text: &str) -> Option<f64> {
    text.trim().parse().ok().filter(|value: &f64| (0.0..1e12).contains(value))
}
