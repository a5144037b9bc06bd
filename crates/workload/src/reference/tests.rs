//! The reference gives the literal query's answer from every source, and tells a wrong one apart.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use skewproof_feed::{Feed, SECOND, Settings, Variant};
use skewproof_input::{Records, pack};
use skewproof_log::{Log, MemoryLog, Partition, Partitions};
use skewproof_query::Catalog;

use super::compare::difference;
use super::engine::Engine;
use crate::files::{self, Format};
use crate::prefix::Prefix;
use crate::produce::Sending;
use crate::schema;
use crate::table::Table;

fn small_feed(variant: Variant) -> Arc<Feed> {
    let settings = Settings {
        variant,
        rate: 100,
        producers: 1,
        shrink: 1000,
        ..Settings::default()
    };
    Arc::new(Feed::new(settings))
}

fn as_text(batch: &RecordBatch) -> Result<Table> {
    let text = |column| Ok(cast(column, &DataType::Utf8)?.as_string().clone());
    Ok(Table(
        batch
            .columns()
            .iter()
            .map(|column| text(column))
            .collect::<Result<_>>()?,
    ))
}

fn catalog(variant: Variant) -> Result<Catalog> {
    let mut catalog = Catalog::default();
    catalog.apply_all(variant.schema())?;
    Ok(catalog)
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregating_first_gives_the_answer_of_the_literal_query() -> Result<()> {
    for variant in [
        Variant::Corvane,
        Variant::Roaming,
        Variant::ManyToMany,
        Variant::Triangles,
    ] {
        let (feed, engine, mut prefix) = (small_feed(variant), Engine::new(), Prefix::default());
        for stream in feed.streams() {
            // Enough of the rare streams that keys repeat in all of them.
            prefix.insert(
                stream.name,
                "p0",
                0..stream.due(30 * SECOND).max(300),
                |_| {},
            );
        }
        engine.add_feed(&feed, &Sending::default(), &prefix)?;
        for view in schema::definitions(variant).filter(|definition| definition.is_view) {
            let rows = engine.add_view(view.name, view.sql).await?;
            let quick = engine.query(&super::select_all(view.name)).await?;
            let literal = engine.query(&schema::view_query(view.sql)?).await?;
            assert!(rows > 20, "{} has {rows} rows", view.name);
            assert_eq!(
                difference(&literal, &as_text(&quick)?, 0.0)?,
                None,
                "{}",
                view.name
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn operators_are_read_as_postgresql_reads_them() -> Result<()> {
    let sql = "SELECT 3 ^ 2 = 9, 'a' || 1 + 1 = 'a2', (4 | 1 & 2) = 0";
    let answer = as_text(&Engine::new().query(sql).await?)?;
    assert_eq!(answer.rows().next(), Some(["true"; 3]));
    Ok(())
}

#[tokio::test]
async fn files_of_every_format_give_back_the_records() -> Result<()> {
    let records = small_feed(Variant::Corvane).batch(2, 0, 0..500);
    let catalog = catalog(Variant::Corvane)?;
    for format in [Format::Arrow, Format::Csv, Format::Ndjson] {
        let (dir, engine) = (tempfile::tempdir()?, Engine::new());
        let batches = [records.clone()].into_iter();
        files::write(
            &dir.path().join("task_events"),
            "p0",
            format,
            &records.schema(),
            batches,
        )?;
        engine.add_files(catalog.stream("task_events").expect("declared"), dir.path())?;
        let read = engine.query("SELECT * FROM task_events").await?;
        assert_eq!(
            difference(&records, &as_text(&read)?, 0.0)?,
            None,
            "{format:?}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn the_log_gives_each_record_of_a_prefix_once() -> Result<()> {
    let (feed, catalog) = (
        small_feed(Variant::ManyToMany),
        catalog(Variant::ManyToMany)?,
    );
    let log = Arc::new(MemoryLog::new(Partitions {
        input: 2,
        checkpoints: 1,
    }));
    for (stream, sequences) in [(7, 20..40), (8, 0..50), (7, 0..30), (7, 0..30), (7, 45..60)] {
        let (sequence, batch) = (
            sequences.start,
            feed.batch(stream as usize - 7, 0, sequences),
        );
        let entry = pack(&[Records {
            stream,
            producer: "p0".into(),
            sequence,
            skipped: 0,
            batch,
        }])?;
        log.append(Partition::input(1), entry).await?;
    }
    let (engine, mut prefix) = (Engine::new(), Prefix::default());
    prefix.insert("bids", "p0", 0..40, |_| {});
    prefix.insert("bids", "p0", 45..50, |_| {});
    engine.add_log(
        catalog.stream("bids").expect("declared"),
        7,
        log,
        Arc::new(prefix),
    )?;
    let read = as_text(&engine.query("SELECT * FROM bids").await?)?;
    assert_eq!(
        difference(&feed.records(0, (0..40).chain(45..50)), &read, 0.0)?,
        None
    );
    Ok(())
}

#[tokio::test]
async fn a_changed_missing_or_extra_row_is_a_difference() -> Result<()> {
    let sql = "SELECT column1, column2::DOUBLE FROM (VALUES (1, 0.5), (2, NULL))";
    let expected = Engine::new().query(sql).await?;
    let differs = |keys: &[&str], values: &[Option<&str>], tolerance| {
        let table = Table(vec![
            StringArray::from(keys.to_vec()),
            StringArray::from(values.to_vec()),
        ]);
        difference(&expected, &table, tolerance).map(|difference| difference.is_some())
    };
    assert!(!differs(&["2", "1"], &[None, Some("0.5")], 0.0)?);
    assert!(differs(&["2", "1"], &[Some("0"), Some("0.5")], 0.0)?);
    assert!(differs(&["1"], &[Some("0.5")], 0.0)?);
    assert!(differs(&["1", "2", "2"], &[Some("0.5"), None, None], 0.0)?);
    assert!(differs(&["1", "2"], &[Some("0.5000000000001"), None], 0.0)?);
    assert!(!differs(
        &["1", "2"],
        &[Some("0.5000000000001"), None],
        1e-9
    )?);
    Ok(())
}
