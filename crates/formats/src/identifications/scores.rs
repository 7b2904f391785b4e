//! The engines' scores, and which way is better.

/// The least margin of a match that `spectramesh identify` calls confident, and that is read from
/// its PIN. Below it near-isomers abound, which decoys do not model. The value is empirical.
pub const CONFIDENT_MARGIN: f64 = 0.3;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scale {
    Probability,
    LowIsGood,
    HighIsGood,
    /// That of `spectramesh identify`, where high is good and every spectrum has met a decoy.
    Margin,
}

/// By folded name, in order of preference. Only scores whose direction is certain are here.
const SCORES: [(&[&str], Scale); 8] = [
    (&["interprophetprobability", "iprophetprobability"], Scale::Probability),
    (&["peptideprophetprobability"], Scale::Probability),
    (&["specevalue", "msgfspecevalue", "combinedpvalue", "exactpvalue"], Scale::LowIsGood),
    (
        &[
            "evalue",
            "expect",
            "expectation",
            "expectscore",
            "expectationvalue",
            "lnexpect",
            "log10evalue",
            "cometexpectationvalue",
            "mascotexpectationvalue",
            "xtandemexpect",
            "omssaevalue",
        ],
        Scale::LowIsGood,
    ),
    (&["hyperscore", "lnhyperscore", "xtandemhyperscore"], Scale::HighIsGood),
    (&["xcorr", "xcorrscore", "cometxcorr", "sequestxcorr"], Scale::HighIsGood),
    (&["ionscore", "mascotscore", "mvh", "myrimatchmvh", "amandaamandascore"], Scale::HighIsGood),
    (&["spectrameshmargin"], Scale::Margin),
];

/// A place in [`SCORES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ScoreKind(usize);

/// Of two scores the lesser is of the preferred kind, or else the better one.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Score {
    pub kind: ScoreKind,
    /// Lower is better. For a probability, it is the chance that the match is wrong.
    pub loss: f64,
}

impl Score {
    /// Whether the engine itself believes no match of this score, whatever its q-value.
    pub fn is_too_weak(self) -> bool {
        self.kind.scale() == Scale::Margin && -self.loss < CONFIDENT_MARGIN
    }
}

impl ScoreKind {
    pub fn named(folded: &str) -> Option<Self> {
        SCORES.iter().position(|(names, _)| names.contains(&folded)).map(Self)
    }

    pub fn scale(self) -> Scale {
        SCORES[self.0].1
    }

    pub fn of(self, value: f64) -> Option<Score> {
        let loss = match self.scale() {
            // PeptideProphet writes a negative number where its model failed.
            Scale::Probability => 1.0 - if (0.0..=1.0).contains(&value) { value } else { 0.0 },
            Scale::LowIsGood => value,
            Scale::HighIsGood | Scale::Margin => -value,
        };
        value.is_finite().then_some(Score { kind: self, loss })
    }
}

/// The q-value of a match, as against that of its peptide or protein, and against its logarithm.
pub(super) fn is_match_q_value(folded: &str) -> bool {
    folded.contains("qvalue")
        && !["peptide", "protein", "pepq", "pgq"].iter().any(|level| folded.contains(level))
        && !["log", "lgq", "lnq", "phred"].iter().any(|scale| folded.contains(scale))
}
