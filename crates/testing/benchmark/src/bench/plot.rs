//! A run over time as an SVG: staleness, rate and the workers' load, with events marked.

use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::report::Figures;

const PANEL: (u32, u32) = (1000, 230);
const INK: [RGBColor; 3] = [
    RGBColor(31, 78, 160),
    RGBColor(60, 60, 60),
    RGBColor(130, 170, 220),
];
const MOVE: RGBColor = RGBColor(230, 140, 0);
const MIGRATION: RGBColor = RGBColor(0, 150, 100);
const RECONNECT: RGBColor = RGBColor(150, 90, 190);
const FAULT: RGBColor = RGBColor(210, 30, 30);

type Line = Vec<(f64, f64)>;

pub fn draw(figures: &Figures, path: &Path) -> Result<()> {
    let by_second = figures.staleness.p99_ms_by_second.iter().enumerate();
    let staleness = by_second
        .map(|(second, &ms)| (second as f64 + 0.5, ms as f64))
        .collect();
    let mut panels = vec![
        ("p99 staleness, ms".to_owned(), vec![staleness]),
        (
            "records acknowledged per second".to_owned(),
            vec![figures.acknowledged_rate.clone()],
        ),
    ];
    for view in &figures.views {
        let line = |column: usize| {
            view.load
                .iter()
                .map(|load| (load[0], load[column]))
                .collect()
        };
        let title = format!(
            "{}: records per second at the busiest, mean and idlest worker",
            view.view
        );
        panels.push((title, vec![line(3), line(2), line(1)]));
    }
    let injected = figures
        .injected_faults
        .iter()
        .map(|outcome| f64::from(outcome.fault.at_s));
    let faults = injected.chain(figures.faults_at_s.iter().copied());
    let marks = [
        ("hot key moves", MOVE, figures.moves_at_s.clone()),
        (
            "migration starts",
            MIGRATION,
            figures.migrations.iter().map(|m| m.started_at_s).collect(),
        ),
        (
            "all dashboards reconnect",
            RECONNECT,
            vec![figures.reconnect_at_s],
        ),
        ("fault", FAULT, faults.collect()),
    ];
    let page =
        SVGBackend::new(path, (PANEL.0, 30 + PANEL.1 * panels.len() as u32)).into_drawing_area();
    page.fill(&WHITE)?;
    let (legend, body) = page.split_vertically(30);
    for ((label, colour, _), column) in marks.iter().zip(0..) {
        let style = ("sans-serif", 16).into_font().color(colour);
        legend.draw_text(&format!("| {label}"), &style, (90 + 220 * column, 8))?;
    }
    for ((title, lines), area) in panels.iter().zip(body.split_evenly((panels.len(), 1))) {
        draw_panel(&area, title, lines, &marks, figures.seconds as f64)?;
    }
    Ok(page.present()?)
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    title: &str,
    lines: &[Line],
    marks: &[(&str, RGBColor, Vec<f64>)],
    seconds: f64,
) -> Result<()> {
    let is_shown = |&(at_s, value): &(f64, f64)| at_s <= seconds && value.is_finite();
    let points = |line: &Line| line.iter().copied().filter(is_shown).collect::<Line>();
    let top = 1.1
        * lines
            .iter()
            .flat_map(points)
            .map(|point| point.1)
            .fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 17))
        .margin(10)
        .x_label_area_size(24)
        .y_label_area_size(70)
        .build_cartesian_2d(0.0..seconds, 0.0..top)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .y_labels(5)
        .x_label_formatter(&|at_s| format!("{at_s:.0} s"))
        .y_label_formatter(&|value| format!("{value:.0}"))
        .draw()?;
    for (_, colour, times) in marks {
        let rule = |&at_s: &f64| PathElement::new([(at_s, 0.0), (at_s, top)], colour);
        chart.draw_series(times.iter().filter(|&&at_s| at_s <= seconds).map(rule))?;
    }
    for (line, ink) in lines.iter().zip(INK) {
        chart.draw_series(LineSeries::new(points(line), ink.stroke_width(2)))?;
    }
    Ok(())
}
