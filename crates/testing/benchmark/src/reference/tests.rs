//! The reference gives the literal query's answer from every source, and tells a wrong one apart.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use futures::{StreamExt, stream};
use skewproof_feed::{Feed, SECOND, Settings, Variant};
use skewproof_input::{Records, pack};
use skewproof_load::files::{self, Format};
use skewproof_load::prefix::Prefix;
use skewproof_load::produce::Sending;
use skewproof_load::schema::catalog;
use skewproof_load::table::Table;
use skewproof_log::{Log, MemoryLog, Partition, Partitions};
use skewproof_query::{Catalog, SqlError, Value};
use skewproof_sql::{Define, Statement, insert_rows, parse};

use super::compare::difference;
use super::engine::Engine;
use super::sources::Selection;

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
        engine.add_feed(&feed, &Sending::default(), &prefix, Selection::default())?;
        let catalog = catalog(feed.settings())?;
        for view in catalog.views() {
            let rows = engine.add_view(&catalog, view, 0).await?;
            let quick = engine.query(&super::select_all(&view.name)).await?;
            let literal = engine.query(&super::engine::view_query(&view.sql)?).await?;
            assert!(rows > 20, "{} has {rows} rows", view.name);
            assert_eq!(
                difference(&literal, &as_text(&quick)?)?,
                None,
                "{}",
                view.name
            );
        }
    }
    Ok(())
}

/// A view's rows over what `inserts` gives the streams of `definitions`, as the case files write them.
async fn answer(definitions: &str, inserts: &str, query: &str) -> Result<String> {
    let (mut catalog, engine, mut batches) = (Catalog::default(), Engine::new(), BTreeMap::new());
    catalog.apply_all(definitions)?;
    for statement in parse(inserts)? {
        let Statement::Insert(insert) = statement else {
            bail!("not an INSERT")
        };
        let (stream, batch) = insert_rows(&catalog, &insert)?;
        batches.insert(stream.id, batch);
    }
    for stream in catalog.streams() {
        let batch = batches.remove(&stream.id);
        let batch = batch.unwrap_or_else(|| RecordBatch::new_empty(stream.schema()));
        // A part for each record, so that partial aggregates are merged.
        engine.add_stream(
            &stream.name,
            stream.schema(),
            batch.num_rows().max(1),
            move |part| stream::iter([Ok(batch.slice(part, batch.num_rows().min(1)))]).boxed(),
        )?;
    }
    catalog.apply(&format!("CREATE MATERIALIZED VIEW v AS {query}"))?;
    let rows = super::compute(&engine, &catalog, super::find_view(&catalog, "v")?, 0).await?;
    let line = |row| {
        let field = |column: &_| Value::from_array(column, row).to_string();
        let fields: Vec<_> = rows.columns().iter().map(|column| field(column)).collect();
        format!(" ({})", fields.join(", "))
    };
    let mut lines: Vec<_> = (0..rows.num_rows()).map(line).collect();
    lines.sort();
    Ok(lines.concat())
}

async fn answer_or_error(definitions: &str, inserts: &str, query: &str) -> String {
    answer(definitions, inserts, query)
        .await
        .unwrap_or_else(|error| {
            match error
                .chain()
                .find_map(|cause| cause.downcast_ref::<SqlError>())
            {
                Some(error) => format!("error {}", error.code),
                None => format!("{error:#}"),
            }
        })
}

#[tokio::test(flavor = "multi_thread")]
async fn every_recorded_case_gets_the_answer_of_postgresql() {
    let definitions = include_str!("../../../../language/sql/tests/cases/schema.sql");
    let inserts = include_str!("../../../../language/sql/tests/cases/data.sql");
    let files = [
        include_str!("../../../../language/sql/tests/cases/views.txt"),
        include_str!("../../../../language/sql/tests/cases/scalars.txt"),
        include_str!("../../../../language/sql/tests/cases/differences.txt"),
    ];
    let lines = files.into_iter().flat_map(str::lines);
    let cases = lines.filter(|line| !line.starts_with('#'));
    let mut wrong = Vec::new();
    for (case, expected) in cases.filter_map(|line| line.split_once(" => ")) {
        let query = match case.starts_with("SELECT") {
            true => case.to_owned(),
            false => format!("SELECT {case} AS v FROM one"),
        };
        let found = answer_or_error(definitions, inserts, &query).await;
        let rows = expected.split_once(':').map_or(expected, |(_, rows)| rows);
        if found != rows {
            wrong.push(format!("{case} => {found}, not {expected}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn extreme_numbers_are_joined_grouped_and_added_exactly() {
    let definitions = "CREATE STREAM s (k INT, x DOUBLE PRECISION, n BIGINT)";
    let inserts = "INSERT INTO s VALUES (1, 'NaN', 9223372036854775807), (1, 0, 9223372036854775807),
        (2, '-inf', 1), (3, 1e300, 0), (3, 0.5, 0), (3, -1e300, 2), (4, '-0', NULL), (4, '-NaN', NULL),
        (5, 5e-324, -1), (5, 5e-324, 0)";
    let cases = [
        (
            "SELECT k, min(x), max(x), sum(x) FROM s GROUP BY k",
            " (1, 0, NaN, NaN) (2, -Infinity, -Infinity, -Infinity) (3, -1e+300, 1e+300, 0.5) \
             (4, 0, NaN, NaN) (5, 5e-324, 5e-324, 1e-323)",
        ),
        (
            "SELECT sum(n) FROM s WHERE k = 1",
            " (18446744073709551614)",
        ),
        (
            "SELECT avg(n), avg(-n) AS m FROM s WHERE k = 3",
            " (0.66666666666666666667, -0.66666666666666666667)",
        ),
        ("SELECT sum(1e308::float8) FROM s", "error 22003"),
        ("SELECT count(DISTINCT x) FROM s WHERE k IN (1, 4)", " (2)"),
        (
            "SELECT x, count(*) FROM s WHERE k IN (1, 4) GROUP BY x",
            " (0, 2) (NaN, 2)",
        ),
        (
            "SELECT a.x FROM s a JOIN s b USING (x) WHERE a.k = 1 AND b.k = 4",
            " (0) (NaN)",
        ),
        (
            "SELECT a.k FROM s a, s b WHERE b.n > 0 AND a.k = 4 / b.n AND a.x <> 'NaN'",
            " (2) (4)",
        ),
        (
            "SELECT count(*) FROM s a, s b WHERE a.k + 1 = b.k AND a.k * 2 = b.k",
            " (2)",
        ),
    ];
    for (query, expected) in cases {
        assert_eq!(
            answer_or_error(definitions, inserts, query).await,
            expected,
            "{query}"
        );
    }
}

#[tokio::test]
async fn files_of_every_format_give_back_the_records() -> Result<()> {
    let records = small_feed(Variant::Corvane).batch(2, 0, 0..500);
    let catalog = catalog(&Settings::default())?;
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
        assert_eq!(difference(&records, &as_text(&read)?)?, None, "{format:?}");
    }
    Ok(())
}

#[tokio::test]
async fn the_log_gives_each_record_of_a_prefix_once() -> Result<()> {
    let (feed, catalog) = (
        small_feed(Variant::ManyToMany),
        catalog(small_feed(Variant::ManyToMany).settings())?,
    );
    let log = Arc::new(MemoryLog::new(Partitions { input: 2 }));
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
    let producer = skewproof_load::prefix::qualified(skewproof_input::DEFAULT_USER, "p0");
    prefix.insert("bids", &producer, 0..40, |_| {});
    prefix.insert("bids", &producer, 45..50, |_| {});
    engine.add_log(
        catalog.stream("bids").expect("declared"),
        (7, Vec::new()),
        log,
        Arc::new(prefix),
    )?;
    let read = as_text(&engine.query("SELECT * FROM bids").await?)?;
    assert_eq!(
        difference(&feed.records(0, (0..40).chain(45..50)), &read)?,
        None
    );
    Ok(())
}

#[tokio::test]
async fn a_changed_missing_or_extra_row_is_a_difference() -> Result<()> {
    let sql = "SELECT column1, column2::DOUBLE FROM (VALUES (1, 0.5), (2, NULL))";
    let expected = Engine::new().query(sql).await?;
    let differs = |keys: &[&str], values: &[Option<&str>]| {
        let table = Table(vec![
            StringArray::from(keys.to_vec()),
            StringArray::from(values.to_vec()),
        ]);
        difference(&expected, &table).map(|difference| difference.is_some())
    };
    assert!(!differs(&["2", "1"], &[None, Some("0.5")])?);
    assert!(differs(&["2", "1"], &[Some("0"), Some("0.5")])?);
    assert!(differs(&["1"], &[Some("0.5")])?);
    assert!(differs(&["1", "2", "2"], &[Some("0.5"), None, None])?);
    assert!(differs(&["1", "2"], &[Some("0.5000000000001"), None])?);
    Ok(())
}
