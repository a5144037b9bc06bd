//! Whatever has been done to a relation's columns, its records can be read, archived and read again.

use std::sync::Arc;

use arrow::array::RecordBatch;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use skewproof_follower::Archive;
use skewproof_query::{Catalog, Stream, Type, Value, to_array};
use skewproof_sql::Define;

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

fn define(catalog: &mut Catalog, sql: &str) -> Outcome<Arc<Stream>> {
    if let Some(replacement) = catalog.apply(sql)?.replacement {
        catalog.complete_replacement(replacement);
    }
    Ok(catalog.stream("t").ok_or("it is gone")?.clone())
}

/// A value that tells which slot it was written to.
fn value(stream: &Stream, at: usize) -> Value {
    match stream.columns[at].ty {
        Type::Boolean => Value::Boolean(stream.slot(at).is_multiple_of(2)),
        Type::Text => stream.slot(at).to_string().as_str().into(),
        _ => Value::Int(stream.slot(at) as i64),
    }
}

/// A record of `written`, as `reader` finds it once it has been logged and then archived.
fn replayed(written: &Stream, reader: &Stream) -> Outcome<Vec<Value>> {
    let columns = written.columns.iter().enumerate();
    let arrays = columns.map(|(at, it)| to_array(it.ty, [value(written, at)]));
    let mut batch = RecordBatch::try_new(written.schema(), arrays.collect::<Result<_, _>>()?)?;
    for _ in 0..2 {
        let entry = Archive::pack(written.id, vec![batch.clone()])?;
        Archive::unpack(entry)?.decode(|_, _| true, |_, decoded| batch = decoded)?;
    }
    let read = reader.conform(&batch);
    Ok(Vec::from_iter(
        read.columns().iter().map(|it| Value::from_array(it, 0)),
    ))
}

#[test]
fn records_of_every_shape_survive_drawn_alters() -> Outcome {
    const NAMES: [&str; 4] = ["a", "b", "c", "\"\""];
    for seed in 0..60 {
        let (mut draw, mut catalog) = (StdRng::seed_from_u64(seed), Catalog::default());
        let kind = [
            "STREAM t (k INT",
            "TABLE t (k INT",
            "TABLE t (k INT PRIMARY KEY",
        ][seed as usize % 3];
        let mut shapes = vec![define(
            &mut catalog,
            &format!("CREATE {kind}, \"\" INT, a TEXT)"),
        )?];
        for _ in 0..20 {
            let [name, other] = [(); 2].map(|()| NAMES[draw.random_range(0..NAMES.len())]);
            let change = match draw.random_range(0..5) {
                0 => format!("RENAME {name} TO {other}"),
                1 => format!("ADD {name} BIGINT"),
                2 => format!("ADD {name} TEXT"),
                _ => format!("DROP {name}"),
            };
            let sql = format!("ALTER {} t {change}", shapes[0].noun());
            shapes.extend(define(&mut catalog, &sql));
        }
        assert!(shapes.len() > 2, "seed {seed}");
        for (index, written) in shapes.iter().enumerate() {
            assert!(
                shapes[index..].iter().all(|it| it.fits(&written.schema())),
                "seed {seed}"
            );
            for reader in &shapes {
                let own = |at| {
                    written
                        .column_in(reader.slot(at))
                        .map(|at| value(written, at))
                };
                let expected = (0..reader.columns.len()).map(|at| own(at).unwrap_or_default());
                assert_eq!(
                    replayed(written, reader)?,
                    Vec::from_iter(expected),
                    "seed {seed}"
                );
            }
        }
    }
    Ok(())
}

#[test]
fn records_for_a_table_with_other_slots_are_refused_but_can_be_read() -> Outcome {
    for (key, ty) in [
        ("PRIMARY KEY", "TEXT"),
        ("PRIMARY KEY", "BOOLEAN"),
        ("", "BIGINT"),
    ] {
        let at_once = define(
            &mut Catalog::default(),
            &format!("CREATE TABLE t (k INT {key}, v {ty})"),
        )?;
        let mut catalog = Catalog::default();
        define(&mut catalog, &format!("CREATE TABLE t (k INT {key})"))?;
        let in_steps = define(&mut catalog, &format!("ALTER TABLE t ADD v {ty}"))?;
        for (written, reader) in [(&at_once, &in_steps), (&in_steps, &at_once)] {
            assert!(!reader.fits(&written.schema()));
            let expected = (0..written.columns.len()).map(|at| value(written, at));
            assert_eq!(replayed(written, reader)?, Vec::from_iter(expected));
        }
    }
    Ok(())
}
