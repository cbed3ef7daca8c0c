//! A scenario's expectations: bounds on the figures of its report.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The range that a figure must lie in.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// The least allowed.
    pub min: Option<f64>,
    /// The most allowed.
    pub max: Option<f64>,
}

/// A figure beside its bounds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Judged {
    /// Where the figure is in the report, with dots between the levels.
    pub key: String,
    /// None if it is infinite, or the report has no such number.
    pub figure: Option<f64>,
    /// What was expected.
    pub bounds: Bounds,
}

impl Judged {
    /// A figure that is missing or infinite meets no bounds.
    pub fn is_met(&self) -> bool {
        let Bounds { min, max } = self.bounds;
        self.figure.is_some_and(|it| min.is_none_or(|min| it >= min) && max.is_none_or(|max| it <= max))
    }

    /// The figure, rounded for a reader.
    pub fn figure_text(&self) -> String {
        match self.figure {
            None => "missing or infinite".to_owned(),
            Some(figure) if figure.abs() < 10.0 => ((figure * 1e4).round() / 1e4).to_string(),
            Some(figure) => ((figure * 10.0).round() / 10.0).to_string(),
        }
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let limits = [("at least", self.min), ("at most", self.max)];
        let limits = limits.iter().filter_map(|(word, limit)| Some(format!("{word} {}", (*limit)?)));
        f.write_str(&limits.collect::<Vec<_>>().join(", "))
    }
}

impl fmt::Display for Judged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is {} ({})", self.key, self.figure_text(), self.bounds)
    }
}

/// Looks up each expected figure in `report`.
pub fn judge(expectations: &BTreeMap<String, Bounds>, report: &Value) -> Vec<Judged> {
    let figure = |key: &str| report.pointer(&format!("/{}", key.replace('.', "/")))?.as_f64();
    expectations
        .iter()
        .map(|(key, &bounds)| Judged { key: key.clone(), figure: figure(key), bounds })
        .collect()
}

/// Those that were not met, in words.
pub fn unmet(judged: &[Judged]) -> Vec<String> {
    judged.iter().filter(|it| !it.is_met()).map(Judged::to_string).collect()
}
