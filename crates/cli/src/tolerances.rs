//! The flags that say how closely a library spectrum must agree with a query.

use api::SearchRequest;

#[derive(clap::Args)]
pub struct Tolerances {
    /// The precursor tolerance, plus or minus [default: 20].
    #[arg(long, value_name = "PPM", conflicts_with = "precursor_da")]
    precursor_ppm: Option<f64>,
    /// The precursor tolerance in m/z, in place of ppm.
    #[arg(long, value_name = "DA")]
    precursor_da: Option<f64>,
    /// By how many isotope peaks a precursor may be off [default: 0 in search, 0,1,2 in identify, -2,-1,0,1,2 in seen].
    #[arg(long, value_name = "LIST", value_delimiter = ',', allow_hyphen_values = true)]
    isotope_errors: Option<Vec<i64>>,
    /// The fragment tolerance in m/z, plus or minus; 0.5 for an ion trap [default: 0.02].
    #[arg(long, value_name = "DA", conflicts_with = "fragment_ppm")]
    fragment_da: Option<f64>,
    /// The fragment tolerance in ppm, in place of m/z.
    #[arg(long, value_name = "PPM")]
    fragment_ppm: Option<f64>,
}

impl Tolerances {
    /// `request`, with these tolerances.
    pub fn set_in(&self, request: SearchRequest) -> SearchRequest {
        SearchRequest {
            precursor_ppm: self.precursor_ppm,
            precursor_da: self.precursor_da,
            isotope_errors: self.isotope_errors.clone(),
            fragment_da: self.fragment_da,
            fragment_ppm: self.fragment_ppm,
            ..request
        }
    }
}
