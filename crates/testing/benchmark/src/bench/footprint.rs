//! What a cluster takes of memory and disk over a run, which shows whether it has stopped growing.

use std::path::Path;

use serde::Serialize;
use skewproof_load::Endpoints;

use super::meter::Sample;

/// One size over the measured part of a run, in bytes.
#[derive(Serialize)]
pub struct Growth {
    pub median: f64,
    pub peak: f64,
    pub peak_over_median: f64,
    /// The peak in each third of the run.
    pub peaks_by_third: [f64; 3],
    /// Seconds into the run, and the size then.
    pub by_second: Vec<(f64, f64)>,
}

/// A size is missing if it could not be read.
#[derive(Serialize)]
pub struct Footprint {
    /// The resident memory of all nodes together.
    pub memory: Option<Growth>,
    /// The segments of all cells, if there are any.
    pub frozen: Option<Growth>,
    pub log: Option<Growth>,
    pub checkpoints: Option<Growth>,
}

impl Footprint {
    pub fn measure(samples: &[Sample]) -> Self {
        let growth = |size: fn(&Sample) -> Option<f64>| {
            let known = |sample: &Sample| Some((sample.at_s, size(sample)?));
            Growth::of(samples.iter().filter_map(known).collect())
        };
        Self {
            memory: growth(|sample| Some(sample.memory_bytes)),
            frozen: growth(|sample| Some(sample.frozen_bytes).filter(|it| *it > 0.0)),
            log: growth(|sample| sample.on_disk.log),
            checkpoints: growth(|sample| sample.on_disk.checkpoints),
        }
    }
}

impl Growth {
    fn of(by_second: Vec<(f64, f64)>) -> Option<Self> {
        let mut sizes = Vec::from_iter(by_second.iter().map(|(_, size)| *size));
        let peaks_by_third = [0, 1, 2].map(|third| {
            let part = &sizes[sizes.len() * third / 3..sizes.len() * (third + 1) / 3];
            part.iter().copied().fold(0.0, f64::max)
        });
        sizes.sort_by(f64::total_cmp);
        let (peak, median) = (*sizes.last()?, sizes[sizes.len() / 2]);
        Some(Self {
            median,
            peak,
            peak_over_median: peak / median,
            peaks_by_third,
            by_second,
        })
    }
}

/// The sizes of the embedded log and of the checkpoint store, if they are folders on this host.
#[derive(Clone, Copy, Default)]
pub struct OnDisk {
    log: Option<f64>,
    checkpoints: Option<f64>,
}

impl OnDisk {
    pub async fn read(cluster: &Endpoints) -> Self {
        let folders = ["--log-dir", "--checkpoints"]
            .map(|flag| cluster.given_to_nodes(flag).map(str::to_owned));
        let read = move || {
            let [log, checkpoints] = folders.map(|folder| Some(size(Path::new(&folder?))? as f64));
            Self { log, checkpoints }
        };
        tokio::task::spawn_blocking(read).await.unwrap_or_default()
    }
}

/// The bytes in all the files under a folder. A file that is deleted meanwhile counts for nothing.
fn size(folder: &Path) -> Option<u64> {
    let entries = std::fs::read_dir(folder).ok()?.flatten();
    let sizes = entries.filter_map(|entry| match entry.metadata().ok()? {
        metadata if metadata.is_dir() => size(&entry.path()),
        metadata => Some(metadata.len()),
    });
    Some(sizes.sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brief_peak_and_steady_growth_both_show() {
        let sizes = [10.0, 10.0, 30.0, 11.0, 12.0, 13.0];
        let growth = Growth::of(sizes.map(|size| (0.0, size)).into()).unwrap();
        assert_eq!((growth.median, growth.peak_over_median), (12.0, 2.5));
        assert_eq!(growth.peaks_by_third, [10.0, 30.0, 13.0]);
        assert!(Growth::of(Vec::new()).is_none());
    }
}
