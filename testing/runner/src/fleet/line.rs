//! A host's line to the keeper.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, Response};
use tidewater_report::record::INSIDE_DIR;
use tidewater_scenario::clock::{MS, Micros, from_seconds, now_us, to_ms, to_seconds};
use tidewater_scenario::files;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use super::Fleet;
use super::talk::{Call, PARCEL_BYTES, Parcel, RECORD_PATH, Step, WORD_PATH, Word};

/// Also how much too early a power cut may be recorded.
const WORD_INTERVAL: Duration = Duration::from_millis(500);
const WORD_PATIENCE: Duration = Duration::from_secs(3);
const PARCEL_PATIENCE: Duration = Duration::from_secs(60);
const PARCEL_TRIES: usize = 5;
/// A long connection that loses one packet in a thousand carries some 200 kB a second, so a load's record needs many.
const LOAD_PARCELS_AT_ONCE: usize = 64;
const PARCELS_AT_ONCE: usize = 4;
/// The checker compares times from several hosts.
const MAX_SKEW_US: Micros = 100 * MS;

/// Keeps telling the keeper how this host is getting on, until it is dropped.
pub(super) struct Line {
    shared: Arc<Shared>,
    runtime: Runtime,
}

struct Shared {
    fleet: Arc<Fleet>,
    client: reqwest::Client,
    word: Mutex<Word>,
    /// The latest call, or why there will be no more.
    heard: Mutex<Result<Option<Call>, String>>,
}

impl Line {
    pub(super) fn open(fleet: Arc<Fleet>) -> Result<Self> {
        let word = Word {
            fingerprint: fleet.fingerprint,
            address: fleet.hosts[fleet.me].address.clone(),
            born_us: now_us(),
            at_us: 0,
            keeper_born_us: None,
            done: None,
            remark: String::new(),
            failure: None,
        };
        let client = reqwest::Client::builder().no_proxy().build()?;
        let shared = Arc::new(Shared { fleet, client, word: Mutex::new(word), heard: Mutex::new(Ok(None)) });
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("line")
            .enable_all()
            .build()?;
        let talker = shared.clone();
        runtime.spawn(async move {
            if let Err(error) = talker.talk().await {
                *talker.heard.lock() = Err(format!("{error:#}"));
            }
        });
        Ok(Self { shared, runtime })
    }

    /// What the keeper wants, once it has been reached.
    pub(super) fn call(&self) -> Result<Option<Call>> {
        self.shared.heard.lock().clone().map_err(anyhow::Error::msg)
    }

    /// Changes what the keeper is told from now on.
    pub(super) fn say(&self, change: impl FnOnce(&mut Word)) {
        change(&mut self.shared.word.lock());
    }

    pub(super) fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    /// Has the last word. The keeper closes once it has them all, so there may be no answer.
    pub(super) fn hang_up(self) {
        let shared = &self.shared;
        self.runtime.block_on(async {
            for _ in 0..PARCEL_TRIES {
                if shared.tell().await.err().is_none_or(|error| error.is_connect()) {
                    break;
                }
            }
        });
    }

    /// Sends the keeper this host's record of a run.
    pub(super) fn hand_in(&self, run: usize) -> Result<()> {
        let fleet = &self.shared.fleet;
        let keeper_born_us = self.shared.word.lock().keeper_born_us.context("no keeper was reached")?;
        let mut parcels = Vec::new();
        for (inside, dir) in [(false, ""), (true, INSIDE_DIR)] {
            for path in
                files::list(&fleet.runs[run].record.join(dir), "")?.into_iter().filter(|it| it.is_file())
            {
                let name = path.file_name().unwrap_or_default().display().to_string();
                for offset in (0..=path.metadata()?.len()).step_by(PARCEL_BYTES) {
                    let name = name.clone();
                    parcels.push((
                        path.clone(),
                        Parcel { keeper_born_us, run, host: fleet.me, inside, name, offset },
                    ));
                }
            }
        }
        let at_once = if fleet.hosts[fleet.me].load { LOAD_PARCELS_AT_ONCE } else { PARCELS_AT_ONCE };
        let sends = stream::iter(parcels).map(|(path, parcel)| self.shared.send(path, parcel));
        self.runtime
            .block_on(sends.buffer_unordered(at_once).try_collect())
            .context("cannot hand in the record")
    }
}

impl Shared {
    async fn talk(&self) -> Result<()> {
        let (fleet, mut expected_us) = (&self.fleet, now_us());
        loop {
            let sent_us = now_us();
            let trouble = match self.tell().await {
                Ok(response) => match accepted(response).await?.json::<Call>().await {
                    Ok(call)
                        if call.stage.step == Step::Leave && self.word.lock().keeper_born_us.is_none() =>
                    {
                        format!("its runs are over: {}", call.failure.as_deref().unwrap_or("all were made"))
                    }
                    Ok(call) => {
                        expected_us = self.take(call, sent_us);
                        String::new()
                    }
                    Err(error) => error.to_string(),
                },
                Err(error) => anyhow::Error::from(error).root_cause().to_string(),
            };
            let (keeper, waited_us) =
                (&fleet.hosts[fleet.keeper].address, now_us().saturating_sub(expected_us));
            // The keeper is the first to give up, for it can tell all the others why.
            ensure!(
                waited_us < 2 * fleet.patience_us,
                "no word from the keeper, {keeper}, for {:.0} s: {trouble}",
                to_seconds(waited_us)
            );
            sleep(WORD_INTERVAL).await;
        }
    }

    /// Returns the time from which the keeper's silence counts. Faults may cut this host off until the load ends.
    fn take(&self, call: Call, sent_us: Micros) -> Micros {
        let (mut word, now_us) = (self.word.lock(), now_us());
        word.keeper_born_us = Some(call.born_us);
        let skew_us = sent_us.saturating_sub(call.at_us).max(call.at_us.saturating_sub(now_us));
        if call.stage.step == Step::Prepare && skew_us > MAX_SKEW_US {
            word.failure
                .get_or_insert(format!("its clock is at least {:.0} ms from the keeper's", to_ms(skew_us)));
        }
        let loading = self.fleet.runs.get(call.stage.run).filter(|_| call.stage.step == Step::Load);
        let end_us = loading.map_or(0, |run| call.start_us + from_seconds(run.plan.scenario.load_seconds()));
        *self.heard.lock() = Ok(Some(call));
        now_us.max(end_us)
    }

    async fn tell(&self) -> reqwest::Result<Response> {
        let word = Word { at_us: now_us(), ..self.word.lock().clone() };
        self.post(WORD_PATH).json(&word).timeout(WORD_PATIENCE).send().await
    }

    async fn send(&self, path: PathBuf, parcel: Parcel) -> Result<()> {
        let packed = bytes::Bytes::from(pack(&path, parcel.offset)?);
        let mut tries = 1..PARCEL_TRIES;
        loop {
            let request = self.post(RECORD_PATH).query(&parcel).body(packed.clone()).timeout(PARCEL_PATIENCE);
            match request.send().await {
                Ok(response) => return accepted(response).await.map(drop),
                Err(error) if tries.next().is_none() => return Err(error.into()),
                Err(_) => sleep(WORD_INTERVAL).await,
            }
        }
    }

    fn post(&self, path: &str) -> RequestBuilder {
        let Fleet { hosts, keeper, port, .. } = &*self.fleet;
        self.client.post(format!("http://{}:{port}{path}", hosts[*keeper].address))
    }
}

async fn accepted(response: Response) -> Result<Response> {
    if !response.status().is_success() {
        bail!("the keeper refuses: {}", response.text().await.unwrap_or_default());
    }
    Ok(response)
}

fn pack(path: &Path, offset: u64) -> Result<Vec<u8>> {
    let file = files::open(path)?;
    let mut bytes = vec![0; PARCEL_BYTES.min(file.metadata()?.len().saturating_sub(offset) as usize)];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(zstd::bulk::compress(&bytes, 1)?)
}
