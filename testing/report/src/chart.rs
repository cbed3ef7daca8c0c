//! Line charts as inline SVG.

use super::markup::escape;

const WIDTH: f64 = 920.0;
const HEIGHT: f64 = 260.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = 14.0;
const TOP: f64 = 12.0;
const BOTTOM: f64 = 36.0;

/// Okabe and Ito's colours, which most eyes can tell apart.
const COLOURS: [&str; 9] =
    ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#777777", "#7b3294", "#8c510a"];

/// A line, broken wherever it has no value.
pub(super) struct Series {
    pub(super) name: String,
    pub(super) points: Vec<(f64, Option<f64>)>,
}

pub(super) struct Chart<'a> {
    pub(super) x_label: &'a str,
    pub(super) y_label: &'a str,
    /// Labelled places on the x axis.
    pub(super) marks: &'a [(f64, String)],
    pub(super) series: Vec<Series>,
}

/// From zero to a round number, in round steps.
struct Axis {
    step: f64,
    steps: u32,
}

impl Axis {
    fn covering(values: impl Iterator<Item = f64>, most_steps: f64) -> Self {
        let top = values.fold(0.0, f64::max);
        let top = if top > 0.0 { top } else { 1.0 };
        let decade = 10f64.powf((top / most_steps).log10().floor());
        let fits = |step: &f64| top / step <= most_steps;
        let step =
            [1.0, 2.0, 5.0].map(|factor| factor * decade).into_iter().find(fits).unwrap_or(10.0 * decade);
        Self { step, steps: (top / step).ceil() as u32 }
    }

    fn fraction(&self, value: f64) -> f64 {
        value / (self.step * f64::from(self.steps))
    }

    fn ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let decimals = (-self.step.log10()).ceil().max(0.0) as usize;
        (0..=self.steps)
            .map(|k| f64::from(k) * self.step)
            .map(move |value| (value, format!("{value:.decimals$}")))
    }
}

impl Chart<'_> {
    pub(super) fn render(&self) -> String {
        let points = || self.series.iter().flat_map(|series| &series.points);
        let across = Axis::covering(points().map(|(x, _)| *x), 16.0);
        let up = Axis::covering(points().filter_map(|(_, y)| *y), 6.0);
        let (floor, edge) = (HEIGHT - BOTTOM, WIDTH - RIGHT);
        let x = |value| LEFT + across.fraction(value) * (edge - LEFT);
        let y = |value| floor - up.fraction(value) * (floor - TOP);
        let mut svg =
            format!("<svg viewBox='0 0 {WIDTH} {HEIGHT}' role='img' aria-label='{}'>", self.y_label);
        for (value, label) in up.ticks() {
            svg += &format!("<path class=grid d='M{LEFT} {:.1}H{edge}'/>", y(value));
            svg += &text(LEFT - 6.0, y(value) + 4.0, "end", &label);
        }
        svg.extend(across.ticks().map(|(value, label)| text(x(value), floor + 15.0, "middle", &label)));
        svg += &text(LEFT.midpoint(edge), HEIGHT - 4.0, "middle", self.x_label);
        svg += &format!(
            "<g transform='rotate(-90)'>{}</g>",
            text(-TOP.midpoint(floor), 12.0, "middle", self.y_label)
        );
        for (row, (at, label)) in (0..4).cycle().zip(self.marks) {
            let (anchor, gap) = if across.fraction(*at) < 0.8 { ("start", 4.0) } else { ("end", -4.0) };
            svg += &format!("<path class=fault d='M{:.1} {TOP}V{floor}'/>", x(*at));
            svg += &text(x(*at) + gap, TOP + 11.0 + 13.0 * f64::from(row), anchor, label);
        }
        for (place, series) in self.series.iter().enumerate() {
            let mut path = String::new();
            for run in series.points.split(|(_, value)| value.is_none()).filter(|run| !run.is_empty()) {
                let stops =
                    run.iter().map(|(at, value)| format!("{:.1} {:.1}", x(*at), y(value.unwrap_or(0.0))));
                path += &format!("M{}h0", stops.collect::<Vec<_>>().join("L"));
            }
            svg += &format!("<path class=line stroke='{}' d='{path}'/>", colour(place));
        }
        svg + "</svg>" + &legend(self.series.iter().map(|series| series.name.as_str()))
    }
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    format!("<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}'>{}</text>", escape(words))
}

pub(super) fn colour(place: usize) -> &'static str {
    COLOURS[place % COLOURS.len()]
}

pub(super) fn legend<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let key =
        |(place, name)| format!("<span><i style='background:{}'></i>{}</span>", colour(place), escape(name));
    format!("<p class=legend>{}</p>", names.enumerate().map(key).collect::<String>())
}
