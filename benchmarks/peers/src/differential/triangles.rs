//! Triangles as a worst-case-optimal delta query, by differential-dataflow's own `dogs3` library.
//! Pairwise joins would store every path through a hub: over two billion for two million edges.
//!
//! The library needs the previous release of differential-dataflow, so this has its own driver.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use differential_dogs3::altneu::AltNeu;
use differential_dogs3::operators::{count, propose};
use dogs_differential::VecCollection;
use dogs_differential::input::Input;
use dogs_differential::operators::arrange::{Arranged, TraceAgent};
use dogs_differential::trace::implementations::{KeySpine, ValSpine};
use dogs_timely::Config;
use dogs_timely::dataflow::ProbeHandle;

use super::{Results, share};
use crate::columns::bigints;
use crate::outcome::timed;
use crate::workload::Workload;

type Edge = (i64, i64);
type End = fn(&Edge) -> i64;
type Time = AltNeu<u64>;
type Arrangement<'scope, K, V> = Arranged<'scope, TraceAgent<ValSpine<K, V, Time, isize>>>;

/// The edges in one direction. The library's own index is not used, because its `validate` takes
/// edges for a set, and SQL counts a repeated edge each time.
struct Index<'scope> {
    degrees: Arranged<'scope, TraceAgent<KeySpine<i64, Time, isize>>>,
    neighbours: Arrangement<'scope, i64, i64>,
    edges: Arrangement<'scope, Edge, ()>,
}

impl<'scope> Index<'scope> {
    fn new(edges: VecCollection<'scope, Time, Edge>) -> Self {
        Self {
            degrees: edges.clone().map(|edge| edge.0).arrange_by_self(),
            neighbours: edges.clone().arrange_by_key(),
            edges: edges.map(|edge| (edge, ())).arrange_by_key(),
        }
    }
}

/// Pairs each edge with the vertices that close its cycle. The end with fewer edges proposes them.
fn close<'scope>(
    edges: VecCollection<'scope, Time, Edge>,
    onward: &Index<'scope>,
    back: &Index<'scope>,
) -> VecCollection<'scope, Time, (Edge, i64)> {
    let ends: [(_, End); 2] = [(onward, |edge| edge.1), (back, |edge| edge.0)];
    let mut counted = edges.map(|edge| (edge, usize::MAX, 0));
    for (number, (index, end)) in ends.into_iter().enumerate() {
        counted = count(counted, index.degrees.clone(), end, number);
    }
    let [first, second] = [0, 1].map(|number| {
        let ((proposer, end), (checker, other_end)) = (ends[number], ends[1 - number]);
        let chosen =
            (counted.clone()).flat_map(move |(edge, _, best)| (best == number).then_some(edge));
        let proposed = propose(chosen, proposer.neighbours.clone(), end);
        let closing = move |(edge, vertex): &(Edge, i64)| (other_end(edge), *vertex);
        propose(proposed, checker.edges.clone(), closing).map(|(cycle, ())| cycle)
    });
    first.concat(second)
}

/// The first vertex of each cycle a -> b -> c -> a. Each rule joins a change to one of the three
/// edges with the edges before it as they are now, and those after it as they were.
fn corners(edges: VecCollection<'_, u64, Edge>) -> VecCollection<'_, u64, i64> {
    let outer = edges.scope();
    outer.scoped::<AltNeu<u64>, _, _>("delta query", |inner| {
        let edges = edges.enter(inner);
        let reversed = edges.clone().map(|(tail, head)| (head, tail));
        let [(heads, old_heads), (tails, old_tails)] = [edges.clone(), reversed].map(|edges| {
            let delayed = edges.clone().delay(|time| AltNeu::neu(time.time));
            (Index::new(edges), Index::new(delayed))
        });
        let first = close(edges.clone(), &old_heads, &old_tails).map(|((a, _b), _c)| a);
        let second = close(edges.clone(), &old_heads, &tails).map(|((_b, _c), a)| a);
        let third = close(edges, &heads, &tails).map(|((_c, a), _b)| a);
        first.concat(second).concat(third).leave(outer)
    })
}

pub fn execute(workload: Arc<Workload>, workers: usize) -> Results {
    let config = match workers {
        1 => Config::thread(),
        _ => Config::process(workers),
    };
    let threads = dogs_timely::execute(config, move |worker| {
        let (probe, counts) = (ProbeHandle::new(), Rc::new(RefCell::new(HashMap::new())));
        let mut input = worker.dataflow(|scope| {
            let ((input, edges), counts) = (scope.new_collection(), Rc::clone(&counts));
            corners(edges)
                .consolidate()
                .inspect(move |&(vertex, _, more)| {
                    *counts.borrow_mut().entry(vertex).or_insert(0) += more
                })
                .probe_with(&probe);
            input
        });
        let time = timed(|| {
            for (next, version) in (1..).zip(&workload.versions) {
                let batch = share(version.of("edges"), worker.index(), workers);
                for (&tail, &head) in bigints(&batch, "tail").iter().zip(bigints(&batch, "head")) {
                    input.insert((tail, head));
                }
                input.advance_to(next);
                input.flush();
                worker.step_or_park_while(None, || probe.less_than(&next));
            }
        });
        let rows = counts
            .take()
            .into_iter()
            .map(|(vertex, count)| vec![vertex, count as i64]);
        (time, vec![rows.collect()])
    })?;
    threads.join().into_iter().collect()
}
