//! A view's cells in one process. Messages go through their real encoding, and are counted.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::executor::block_on;
use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes};
use skewproof_join::{Cell, HeavyPolicy, Inputs, Program, join_graph};
use skewproof_query::plan::Query;
use skewproof_query::{Catalog, OnError, Selection, View};
use skewproof_serve::{
    Cells, PageLimits, Request, Responder, Response, Responses, Standing, Unavailable, WatchMemory,
};
use skewproof_sql::{Statement, parse};

pub fn selection(catalog: &Catalog, sql: &str) -> Selection {
    query(catalog, sql).as_selection().expect(sql)
}

pub fn query(catalog: &Catalog, sql: &str) -> Query {
    let Some(Statement::Other(statement)) = parse(sql).expect(sql).pop() else {
        panic!("not a query: {sql}");
    };
    let skewproof_sql::ast::Statement::Query(query) = *statement else {
        panic!("not a query: {sql}");
    };
    skewproof_sql::plan_read(catalog, &query).expect(sql)
}

/// The CPU time of this thread, which a busy host disturbs less than the time of day.
pub fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).expect("not negative")
}

/// What the requests so far have cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub round_trips: usize,
    pub requests: usize,
    pub request_bytes: usize,
    pub response_bytes: usize,
    pub largest_response: usize,
    /// The rows that cells read to open searches or to aggregate, and not because they had changed.
    pub rows_visited: usize,
    /// Time spent in cells, one after another, and in the slowest cell of each round.
    pub in_cells: Duration,
    pub in_slowest: Duration,
}

#[derive(Default)]
pub struct Network {
    /// By cell and lane.
    pub responders: BTreeMap<(CellIndex, usize), Responder>,
    pub cost: Cost,
    /// The round trip that fails, after delivering every other request.
    pub failing_trip: Option<usize>,
    /// The round trip from which this cell's responses go missing, and whether it gets the requests.
    pub silent_cell: Option<(usize, CellIndex, bool)>,
    /// The requests that it did not deliver.
    pub delayed: Vec<((CellIndex, usize), u64, Request)>,
    clock: Duration,
}

/// The cells that outlived a plan, and so hold the rows that it gave them.
#[derive(Default)]
pub struct Kept {
    plan: Plan,
    cells: Vec<CellIndex>,
}

/// An alias, and its encoded rows for each cell.
pub type Parcels = (usize, Vec<Vec<u8>>);

/// Inserts their rows into some consecutive cells, from the `first`.
pub fn deliver(parcels: &[Parcels], first: CellIndex, cells: &mut [Cell]) {
    for (index, cell) in (first..).zip(cells) {
        for (alias, rows) in parcels {
            let inputs = cell.program().decode(*alias, &rows[index]);
            cell.insert(&inputs.expect("just encoded"));
        }
    }
}

pub struct Grid {
    program: Arc<Program>,
    pub graph: JoinGraph,
    pub cells: Vec<Cell>,
    plan: Plan,
    pub identities: Vec<u64>,
    version: u64,
    /// Whether reads are of the version before the last one sealed.
    pub lags: bool,
    /// How far each round trip moves the clock.
    pub round_trip: Duration,
    /// How far each byte of a response does.
    pub time_for_a_byte: Duration,
    pub on_error: OnError,
    pub limits: PageLimits,
    pub watch_memory: WatchMemory,
    pub max_listed_values: usize,
    /// Which of a cell's responders is asked. Each lane of subscriptions has its own.
    pub lane: usize,
    policy: HeavyPolicy,
    /// Whether cells freeze some rows before each seal.
    pub freezes: bool,
    network: Mutex<Network>,
}

impl Grid {
    pub fn new(view: &Arc<View>) -> Self {
        let mut grid = Self {
            program: Program::new(view.clone()),
            graph: join_graph(view),
            cells: Vec::new(),
            plan: Plan::default(),
            identities: Vec::new(),
            version: 0,
            lags: false,
            round_trip: Duration::from_secs(1),
            time_for_a_byte: Duration::ZERO,
            on_error: OnError::Fail,
            limits: PageLimits::default(),
            watch_memory: WatchMemory::default(),
            max_listed_values: usize::MAX,
            lane: 0,
            policy: HeavyPolicy::default(),
            freezes: false,
            network: Mutex::default(),
        };
        grid.replace_cells(Plan::default());
        grid
    }

    /// Sets how cells choose heavy keys. They must still be empty.
    pub fn set_policy(&mut self, policy: HeavyPolicy) {
        self.policy = policy;
        (self.cells).fill_with(|| Cell::with_policy(self.program.clone(), policy));
    }

    pub fn network(&self) -> MutexGuard<'_, Network> {
        self.network.lock().expect("no test panicked")
    }

    pub fn take_cost(&self) -> Cost {
        std::mem::take(&mut self.network().cost)
    }

    /// Moves to `plan`, with empty cells for those that it disturbs and that do not shed. Returns what the others keep.
    pub fn replace_cells(&mut self, plan: Plan) -> Kept {
        let (view, plans) = (self.program.view(), (&self.plan, &plan));
        let mut disturbed = match self.version % 3 {
            0 => self.plan.disturbed_by(&plan),
            _ => skewproof_join::cells_to_rebuild(view, &self.plan, &plan),
        };
        for (index, cell) in (self.cells.iter_mut().enumerate()).filter(|it| !disturbed[it.0]) {
            skewproof_join::Shedding::new(view, plans, index).inspect(|it| cell.shed(it));
        }
        let mut network = self.network.lock().expect("no test panicked");
        if !self.plan.has_shape_of(&plan) || self.cells.is_empty() {
            disturbed = vec![true; plan.cells()];
            *network = Network::default();
        }
        let empty = || Cell::with_policy(self.program.clone(), self.policy);
        self.cells.resize_with(plan.cells(), empty);
        network.responders.retain(|(cell, _), _| !disturbed[*cell]);
        network.delayed.retain(|((cell, _), ..)| !disturbed[*cell]);
        let identity = self.identities.iter().max().map_or(0, |last| last + 1);
        self.identities.resize(plan.cells(), identity);
        for cell in (0..plan.cells()).filter(|cell| disturbed[*cell]) {
            (self.cells[cell], self.identities[cell]) = (empty(), identity);
        }
        Kept {
            plan: std::mem::replace(&mut self.plan, plan),
            cells: (0..disturbed.len()).filter(|c| !disturbed[*c]).collect(),
        }
    }

    /// The inputs that a stream's records make, each with its fingerprints.
    pub fn project(&self, stream: &str, batch: &RecordBatch) -> Vec<(Inputs, Vec<Vec<u64>>)> {
        self.project_with(stream, |alias| {
            self.program.project(alias, std::slice::from_ref(batch))
        })
    }

    fn project_with(
        &self,
        stream: &str,
        inputs: impl Fn(usize) -> Inputs,
    ) -> Vec<(Inputs, Vec<Vec<u64>>)> {
        let aliases = self.program.view().aliases.iter().enumerate();
        let project = |(alias, _)| {
            let inputs = inputs(alias);
            let variables: &Vec<usize> = &self.graph.aliases[alias];
            let fingerprints = variables
                .iter()
                .map(|&v| inputs.fingerprints(v, &self.program.view().seed))
                .collect();
            (inputs, fingerprints)
        };
        aliases
            .filter(|(_, alias)| alias.stream.name == stream)
            .map(project)
            .collect()
    }

    pub fn insert(&mut self, stream: &str, batch: &RecordBatch) {
        self.restore(stream, batch, &Kept::default());
    }

    /// Takes back records of a signed stream.
    pub fn remove(&mut self, stream: &str, batch: &RecordBatch) {
        let weights = vec![-1; batch.num_rows()];
        let inputs = self.project_with(stream, |at| {
            self.program.project_signed(at, batch, &weights)
        });
        deliver(
            &self.route_inputs(inputs, &Kept::default()),
            0,
            &mut self.cells,
        );
    }

    /// Gives each cell its rows, except those that it has `kept`.
    pub fn restore(&mut self, stream: &str, batch: &RecordBatch, kept: &Kept) {
        deliver(&self.route(stream, batch, kept), 0, &mut self.cells);
    }

    pub fn route(&self, stream: &str, batch: &RecordBatch, kept: &Kept) -> Vec<Parcels> {
        self.route_inputs(self.project(stream, batch), kept)
    }

    fn route_inputs(&self, inputs: Vec<(Inputs, Vec<Vec<u64>>)>, kept: &Kept) -> Vec<Parcels> {
        let routes =
            [&self.plan, &kept.plan].map(|plan| (Routes::new(&self.graph, plan), plan.cells()));
        let route = |(inputs, fingerprints): (Inputs, Vec<Vec<u64>>)| {
            let [mut rows, had] = routes.each_ref().map(|(routes, cells)| {
                let mut rows = vec![Vec::new(); *cells];
                routes.route(inputs.alias(), inputs.len(), &fingerprints, &mut rows);
                rows
            });
            for &cell in &kept.cells {
                rows[cell].retain(|row| had[cell].binary_search(row).is_err());
            }
            let encode = |rows: &Vec<u32>| {
                let mut bytes = Vec::new();
                inputs.encode(rows, &mut bytes);
                bytes
            };
            (inputs.alias(), rows.iter().map(encode).collect())
        };
        inputs.into_iter().map(route).collect()
    }

    /// Ends a version, and keeps only this many before it readable.
    pub fn seal(&mut self, kept: u64) {
        self.version += 1;
        for cell in &mut self.cells {
            if self.freezes {
                cell.use_shelf(Arc::new(skewproof_join::MemoryShelf));
                cell.set_cache_bytes(self.version as usize % 2 * (1 << 20));
                cell.begin_freezing([0.3, 1.0][self.version as usize / 3 % 2]);
                cell.freeze([600, usize::MAX, usize::MAX][self.version as usize % 3]);
            }
            cell.seal(self.version);
            cell.retain(self.version.saturating_sub(kept), &[]);
        }
    }

    pub fn answer(
        &self,
        network: &mut Network,
        to: (CellIndex, usize),
        version: u64,
        request: Request,
    ) -> Response {
        let mut new = Responder::with_limits(self.limits).within(&self.watch_memory);
        let responder = match request.is_standing() {
            true => network.responders.entry(to).or_insert(new),
            false => &mut new,
        };
        // The worker has something else to do after every step.
        let mut answering = responder.begin(version, request);
        loop {
            let response = responder.resume(&mut answering, &self.cells[to.0], |rows| {
                network.cost.rows_visited += rows;
                false
            });
            if let Some(response) = response {
                return response;
            }
        }
    }

    pub fn advance(&self, standing: &mut Standing) -> Result<(), Unavailable> {
        block_on(standing.advance(self))
    }
}

impl Cells for Grid {
    fn version(&self) -> u64 {
        self.version - u64::from(self.lags)
    }

    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn on_error(&self) -> OnError {
        self.on_error
    }

    fn identity(&self, cell: CellIndex) -> u64 {
        self.identities[cell]
    }

    fn max_listed_values(&self) -> usize {
        self.max_listed_values
    }

    fn hold_later(&self) -> Option<u64> {
        self.lags.then_some(self.version)
    }

    fn clock(&self) -> Duration {
        self.network().clock
    }

    fn ask(&self, version: u64, requests: Vec<(CellIndex, Request)>) -> Responses {
        let network = &mut *self.network();
        let fails = network
            .failing_trip
            .take_if(|trip| *trip == network.cost.round_trips)
            .is_some();
        let silent = (network.silent_cell).filter(|(from, ..)| *from <= network.cost.round_trips);
        network.cost.round_trips += 1;
        network.clock += self.round_trip;
        let (mut responses, mut slowest) = (Vec::new(), Duration::ZERO);
        for (index, (cell, request)) in requests.into_iter().enumerate() {
            if fails && index % 2 == 0 {
                network.delayed.push(((cell, self.lane), version, request));
                continue;
            }
            if let Some((.., is_delivered)) = silent.filter(|(_, silent, _)| *silent == cell) {
                match is_delivered {
                    true => drop(self.answer(network, (cell, self.lane), version, request)),
                    false => network.delayed.push(((cell, self.lane), version, request)),
                }
                responses.push(Response::missing("the network failed".to_owned()));
                continue;
            }
            let request = postcard::to_stdvec(&request).expect("encodes");
            let start = cpu_time();
            let decoded = postcard::from_bytes(&request).expect("decodes");
            let response = self.answer(network, (cell, self.lane), version, decoded);
            let bytes = postcard::to_stdvec(&response).expect("encodes");
            drop(response);
            let spent = cpu_time() - start;
            network.cost.in_cells += spent;
            slowest = slowest.max(spent);
            network.cost.requests += 1;
            network.cost.request_bytes += request.len();
            network.clock += self.time_for_a_byte * bytes.len() as u32;
            network.cost.response_bytes += bytes.len();
            network.cost.largest_response = bytes.len().max(network.cost.largest_response);
            responses.push(postcard::from_bytes(&bytes).expect("decodes"));
        }
        network.cost.in_slowest += slowest;
        Box::pin(std::future::ready(match fails {
            true => Err(Unavailable("the network failed".to_owned())),
            false => Ok(responses),
        }))
    }
}

/// An integer's fingerprint, in a catalog that belongs to no cluster.
pub fn fingerprint(integer: i64) -> u64 {
    skewproof_query::Value::Int(integer).fingerprint(&skewproof_hash::Seed::default())
}
