//! How a spectrum was measured, as far as its file says.

/// `None` always means that the file does not tell.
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
    /// Most formats cannot say that a spectrum is the raw signal. Its points then lie close together
    /// in even steps, as centroids do not.
    pub(crate) fn judge_by_shape(&mut self, mz: &[f64]) {
        const POINTS: usize = 100;
        /// An ion trap's step is under 0.1.
        const WIDEST_STEP: f64 = 0.15;
        let is_even = |points: &&[f64]| {
            let (one, next) = (points[1] - points[0], points[2] - points[1]);
            one > 0.0 && one < WIDEST_STEP && (next - one).abs() <= 0.25 * one
        };
        if self.profile.is_none()
            && let Some(points) = mz.first_chunk::<POINTS>()
            && 2 * points.windows(3).filter(is_even).count() > POINTS
        {
            self.profile = Some(true);
        }
    }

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
