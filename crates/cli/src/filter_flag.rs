//! The flag that keeps a search or a look-up to the deposits with some context.

use std::collections::BTreeMap;

use context::ContextFilter;

#[derive(clap::Args)]
pub struct FilterFlag {
    /// Use only the deposits with this context, as in organism=human. Repeat the flag to allow more
    /// values, or to require more fields. The fields are organism, tissue, disease, country,
    /// collected (2026-11 or 2026), instrument, fragmentation, label, dataset and origin.
    #[arg(long = "where", value_name = "FIELD=VALUE", value_parser = checked)]
    conditions: Vec<String>,
}

fn checked(condition: &str) -> anyhow::Result<String> {
    let filter =
        api::parse_filter([condition]).map_err(|problem| anyhow::anyhow!(problem.detail))?;
    ContextFilter::from_map(&filter)?;
    Ok(condition.to_owned())
}

impl FilterFlag {
    /// A request's `where`.
    pub fn filter(&self) -> Option<BTreeMap<String, Vec<String>>> {
        let filter = api::parse_filter(self.conditions.iter().map(String::as_str));
        Some(filter.expect("each was checked")).filter(|filter| !filter.is_empty())
    }

    /// The same, for a look-up's query parameter.
    pub fn text(&self) -> Option<String> {
        let escaped = Vec::from_iter(self.conditions.iter().map(|it| it.replace(';', ";;")));
        (!escaped.is_empty()).then(|| escaped.join(";"))
    }
}
