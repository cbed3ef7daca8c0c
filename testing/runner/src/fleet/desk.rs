//! The keeper's HTTP server: it notes what the hosts say, tells them the step, and takes in their records.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_report::record::INSIDE_DIR;
use tidewater_scenario::clock::{Micros, now_us};
use tidewater_scenario::files;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::Fleet;
use super::talk::{Call, PARCEL_BYTES, Parcel, RECORD_PATH, Stage, Step, WORD_PATH, Word};

pub(super) struct Desk {
    fleet: Arc<Fleet>,
    pub(super) roll: Mutex<Roll>,
}

/// What is called, and what each host has answered.
pub(super) struct Roll {
    pub(super) call: Call,
    /// Each host's latest.
    pub(super) words: Vec<Option<Word>>,
    /// The hosts whose command was started again, each with its last sign of life before that.
    pub(super) reborn: Vec<(usize, Micros)>,
    /// The first reason that any host has given to stop.
    pub(super) failure: Option<String>,
}

type Refusal = (StatusCode, String);

impl Desk {
    /// Serves for as long as the runtime is kept.
    pub(super) fn open(fleet: Arc<Fleet>) -> Result<(Arc<Self>, Runtime)> {
        let runtime = tokio::runtime::Builder::new_multi_thread().thread_name("desk").enable_all().build()?;
        let loopback = fleet.hosts[fleet.me].address.parse().ok().filter(Ipv4Addr::is_loopback);
        let listener =
            runtime.block_on(TcpListener::bind((loopback.unwrap_or(Ipv4Addr::UNSPECIFIED), fleet.port)));
        let listener = listener.with_context(|| format!("cannot listen on port {}", fleet.port))?;
        let stage = Stage { run: 0, step: Step::Prepare };
        let call = Call { born_us: now_us(), at_us: 0, stage, start_us: 0, sick: Vec::new(), failure: None };
        let roll = Roll { call, words: vec![None; fleet.hosts.len()], reborn: Vec::new(), failure: None };
        let desk = Arc::new(Self { fleet, roll: Mutex::new(roll) });
        let routes = Router::new().route(WORD_PATH, post(hear)).route(RECORD_PATH, post(receive));
        runtime.spawn(axum::serve(listener, routes.with_state(desk.clone())).into_future());
        Ok((desk, runtime))
    }

    fn hear(&self, mut word: Word) -> Result<Call> {
        let mut roll = self.roll.lock();
        let Call { born_us, stage, .. } = roll.call;
        ensure!(word.keeper_born_us.is_none_or(|it| it == born_us), "the keeper has begun other runs");
        if word.keeper_born_us.is_none() && stage.step == Step::Leave {
            // It is too late for these runs, but it may have come for the next keeper's.
            return Ok(Call { at_us: now_us(), ..roll.call.clone() });
        }
        if word.fingerprint != self.fleet.fingerprint {
            let why = format!("{} has other scenarios, hosts, port or build than the keeper", word.address);
            if stage == (Stage { run: 0, step: Step::Prepare }) {
                roll.failure.get_or_insert(why.clone());
            }
            bail!(why);
        }
        let host = self.fleet.runs[0].plan.host(&word.address)?;
        if let Some(last) = roll.words[host].clone() {
            // A word that was given up on may still arrive, after a later one.
            if word.at_us < last.at_us {
                word = last;
            } else if word.born_us != last.born_us {
                roll.reborn.push((host, last.at_us));
                word.done = last.done.filter(|done| done.step >= Step::Stop);
            } else {
                word.done = word.done.max(last.done);
            }
        }
        // The keeper may do without one that offers no load.
        if let Some(why) = word.failure.as_ref().filter(|_| self.fleet.hosts[host].load) {
            roll.failure.get_or_insert(format!("{}: {why}", word.address));
        }
        roll.words[host] = Some(word);
        Ok(Call { at_us: now_us(), ..roll.call.clone() })
    }

    fn store(&self, parcel: &Parcel, packed: &[u8]) -> Result<()> {
        let Parcel { keeper_born_us, run, host, inside, name, offset } = parcel;
        ensure!(*keeper_born_us == self.roll.lock().call.born_us, "the keeper has begun other runs");
        let run = self.fleet.runs.get(*run).context("there is no such run")?;
        let host = self.fleet.hosts.get(*host).context("there is no such host")?;
        ensure!(!name.contains('/'), "{name:?} is not a file's name");
        let dir = run.incoming.join(&host.address).join(if *inside { INSIDE_DIR } else { "" });
        files::create_dir(&dir)?;
        let file = File::options().create(true).write(true).truncate(false).open(dir.join(name))?;
        Ok(file.write_all_at(&zstd::bulk::decompress(packed, PARCEL_BYTES)?, *offset)?)
    }
}

async fn hear(State(desk): State<Arc<Desk>>, Json(word): Json<Word>) -> Result<Json<Call>, Refusal> {
    desk.hear(word).map(Json).map_err(refuse)
}

async fn receive(
    State(desk): State<Arc<Desk>>,
    Query(parcel): Query<Parcel>,
    body: Bytes,
) -> Result<(), Refusal> {
    tokio::task::block_in_place(|| desk.store(&parcel, &body)).map_err(refuse)
}

fn refuse(error: anyhow::Error) -> Refusal {
    (StatusCode::CONFLICT, format!("{error:#}"))
}
