//! Submitting many transfers on one connection, with the answers flowing back as they happen.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::header::ACCEPT;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::{iter, unfold};
use tidewater_api::{
    Code, HEARTBEAT_INTERVAL, Inclusion, NDJSON, ProofQuery, READS_BINARY_LINES, Rejection, ShortPaths,
    StreamEvent, write_line,
};
use tidewater_chain::{Height, Transfer};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Interval, MissedTickBehavior, interval_at, sleep};

use super::lines::{Line, Lines};
use super::server::Alongside;
use super::{Api, Shared, breakable};
use crate::asker::Asker;
use crate::desk::{Answer, Caller, IfUnpayable, MAX_BATCH, Outcome, Placed, Seat, Waiter};
use crate::gate::Pass;

/// Small enough that the client checks one chunk while the next is written.
const CHUNK_BYTES: usize = 48 << 10;
/// What a receipt of the largest block takes, and a little more.
const LINE_BYTES: usize = 1400;
/// About what a header takes as JSON.
const HEADER_BYTES: usize = 450;
/// After a chunk of nothing but `busy`, answers are gathered for so long. A write costs as much as dozens of them, and a flood
/// would otherwise get one for each of its own.
const GATHERING_AFTER_BUSY: Duration = Duration::from_millis(10);

/// Submit many transfers, and stream their receipts.
///
/// Send one transfer a line, and read the answers while you send. Every line that is not blank gets one `final`,
/// `expired` or `rejected`. The answer ends when the input has ended and all of it is answered.
///
/// If the node cannot see a line through that it has taken, it breaks the answer off. With
/// `Accept: application/x-ndjson; undecided=true` it says `undecided` of that line, and of one that has become unpayable. With
/// `paths=short` there, a path leaves out the upper levels that it shares with the last one since the last `block`.
///
/// A line may also be a zero byte and a transfer's 160 bytes, with no newline. The header `Tidewater-Binary-Lines` says so.
#[utoipa::path(post, path = "/v1/transfers/stream", tag = "transfers", params(ProofQuery),
    request_body(content = Transfer, content_type = NDJSON),
    responses((status = 200, description = "One event a line", body = StreamEvent, content_type = NDJSON)))]
pub(super) async fn submit_many(
    State(api): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(alongside): Extension<Alongside>,
    Query(form): Query<ProofQuery>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let accepts = |parameter| {
        let accepted = headers.get_all(ACCEPT).into_iter().filter_map(|it| it.to_str().ok());
        accepted.flat_map(|it| it.split([',', ';'])).any(|it| it.trim() == parameter)
    };
    let (knows_undecided, has_short_paths) = (accepts("undecided=true"), accepts("paths=short"));
    // It tells the client how current the verdicts are, so it comes first.
    let mut opening = Vec::new();
    write_line(&StreamEvent::Heartbeat { height: api.node.height() }, &mut opening);
    let (client, answers) = mpsc::unbounded_channel();
    let input = Input { api: api.clone(), caller, client, knows_undecided };
    // Apart from the answer, it keeps reading while a client that is still sending reads nothing.
    alongside.run(async move {
        tokio::select! {
            () = input.read(body) => {}
            () = input.client.closed() => {}
        }
    });
    // It must ask for the body before we answer, or a client that expects "100 Continue" never sends it.
    yield_now().await;

    let mut heartbeat = interval_at((Instant::now() + HEARTBEAT_INTERVAL).into(), HEARTBEAT_INTERVAL);
    heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let output = Output {
        api,
        answers,
        heartbeat,
        form,
        proven: None,
        last_index: None,
        has_short_paths,
        knows_undecided,
        is_broken: false,
        gathers: false,
    };
    let chunks = unfold(output, async |mut output| Some((output.next_chunk().await?, output)));
    let mut response = breakable(NDJSON, iter([Ok(opening.into())]).chain(chunks));
    response.headers_mut().insert(READS_BINARY_LINES, HeaderValue::from_static("1"));
    response
}

/// Transfers with their lines and seats. Their ids are hashed together.
type Seated = Vec<(Box<Transfer>, u64, Seat)>;

struct Input {
    api: Arc<Api>,
    caller: Arc<Caller>,
    client: mpsc::UnboundedSender<Answer>,
    knows_undecided: bool,
}

impl Input {
    async fn read(&self, body: Body) {
        let (mut chunks, mut lines, mut batch) = (body.into_data_stream(), Lines::default(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let Ok(chunk) = chunk else { return };
            let (mut rest, arrived) = (&chunk[..], Instant::now());
            while let Some(line) = lines.next(&mut rest) {
                self.take(line, arrived, &mut batch).await;
            }
            self.submit(&mut batch, arrived).await;
        }
        if let Some(line) = lines.end_line(&[]) {
            self.take(line, Instant::now(), &mut batch).await;
            self.submit(&mut batch, Instant::now()).await;
        }
    }

    /// Waits for a seat, and then answers the line or adds it to the `batch`.
    async fn take(&self, (line, parsed): Line, arrived: Instant, batch: &mut Seated) {
        let free = self.api.desk.try_seat(&self.caller);
        if free.is_none() || batch.len() == MAX_BATCH {
            self.submit(batch, arrived).await;
        }
        let seat = match free {
            Some(seat) => seat,
            None => self.api.desk.seat(&self.caller).await,
        };
        match parsed {
            Ok(transfer) => batch.push((transfer.into(), line, seat)),
            Err(code) => drop(self.client.send(Answer::unreadable(line, code, seat))),
        }
    }

    async fn submit(&self, batch: &mut Seated, arrived: Instant) {
        if batch.is_empty() {
            return;
        }
        let ids = Transfer::ids(&self.api.node.chain.id(), batch.len(), |index| batch[index].0.to_bytes());
        let asker = Asker::current();
        let waiters = mem::take(batch).into_iter().zip(ids).map(|((transfer, line, seat), id)| Waiter {
            id,
            transfer,
            line: Some(line),
            arrived,
            asker,
            client: self.client.clone(),
            seat,
            is_taken: false,
            if_unpayable: if self.knows_undecided { IfUnpayable::IsTold } else { IfUnpayable::Waits(None) },
        });
        self.api.desk.submit(&self.caller, waiters.collect()).await;
    }
}

/// Answers that keep their seats until the socket has taken them.
#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    seats: Vec<Seat>,
    room: Vec<Pass>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Output {
    api: Arc<Api>,
    answers: mpsc::UnboundedReceiver<Answer>,
    heartbeat: Interval,
    form: ProofQuery,
    /// The block whose proof was sent last.
    proven: Option<Height>,
    /// The place of the last transfer that was shown in it.
    last_index: Option<u32>,
    has_short_paths: bool,
    knows_undecided: bool,
    /// Whether a line has no true answer that this reader knows. A break makes it send that line again.
    is_broken: bool,
    /// See [`GATHERING_AFTER_BUSY`].
    gathers: bool,
}

impl Output {
    /// `None` once the input and every waiter are gone.
    async fn next_chunk(&mut self) -> Option<io::Result<Bytes>> {
        if self.is_broken {
            // The answers before it get their chance to leave.
            yield_now().await;
            return Some(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        if mem::take(&mut self.gathers) {
            sleep(GATHERING_AFTER_BUSY).await;
        }
        let mut chunk = Chunk::default();
        tokio::select! {
            biased;
            _ = self.heartbeat.tick() => {
                write_line(&StreamEvent::Heartbeat { height: self.api.node.height() }, &mut chunk.bytes);
            }
            first = self.answers.recv() => self.write_answers(first?, &mut chunk),
        }
        Some(Ok(Bytes::from_owner(chunk)))
    }

    fn write_answers(&mut self, first: Answer, chunk: &mut Chunk) {
        let (mut next, mut final_at, mut names) = (Some(first), None, Vec::new());
        chunk.bytes.reserve(LINE_BYTES + CHUNK_BYTES.min(self.answers.len() * LINE_BYTES));
        while let Some(mut answer) = next {
            chunk.seats.extend(answer.seat.take());
            if let Outcome::Final(Placed { proof, .. }) = &mut answer.outcome
                && self.proven != Some(proof.header.height)
            {
                if self.form.descendants.is_some() {
                    self.form.abridge(Arc::make_mut(proof));
                }
                // Only a long proof needs room.
                match self.api.room.take(proof.descendants.len() * HEADER_BYTES) {
                    Ok(room) => chunk.room.extend(room),
                    Err(code) => answer.outcome = Outcome::Undecided(code),
                }
            }
            names.push(answer.outcome.name());
            if let Outcome::Final(placed) = &answer.outcome {
                final_at = final_at.or(placed.final_at);
            }
            self.write_answer(answer, &mut chunk.bytes);
            next = if chunk.bytes.len() < CHUNK_BYTES { self.answers.try_recv().ok() } else { None };
        }

        self.gathers = chunk.bytes.len() < CHUNK_BYTES && names.iter().all(|&it| it == Code::Busy.name());
        let metrics = &self.api.node.metrics;
        names.chunk_by(PartialEq::eq).for_each(|same| metrics.count_answers(same[0], same.len()));
        if let Some(final_at) = final_at {
            metrics.time_stage("reply", final_at.elapsed());
        }
    }

    fn write_answer(&mut self, Answer { id, line, outcome, .. }: Answer, chunk: &mut Vec<u8>) {
        let event = match (outcome, id) {
            (Outcome::Final(Placed { proof, index, mut path, signature, .. }), Some(id)) => {
                let height = proof.header.height;
                if self.proven.replace(height) != Some(height) {
                    write_line(&StreamEvent::Block { proof }, chunk);
                    self.last_index = None;
                }
                if let Some(last) = self.last_index.replace(index).filter(|_| self.has_short_paths) {
                    path.truncate(ShortPaths::own_levels(last, index));
                }
                return Inclusion { id, height, index, path, signature }.write_line(chunk);
            }
            (Outcome::Expired, Some(id)) => StreamEvent::Expired { id },
            (Outcome::Rejected { code, retry_after }, id) => {
                let retry_after_ms = retry_after.map(|wait| wait.as_millis() as u64);
                return Rejection { line: line.unwrap_or_default(), id, code, retry_after_ms }
                    .write_line(chunk);
            }
            (Outcome::Undecided(_), _) if !self.knows_undecided => return self.is_broken = true,
            (Outcome::Undecided(code), id) => StreamEvent::Undecided(Rejection {
                line: line.unwrap_or_default(),
                id,
                code,
                retry_after_ms: None,
            }),
            _ => return,
        };
        write_line(&event, chunk);
    }
}
