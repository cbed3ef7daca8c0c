//! Submitting many transfers on one connection, with the answers flowing back as they happen.

use std::iter;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::unfold;
use tidewater_api::{Code, HEARTBEAT_INTERVAL, Inclusion, NDJSON, Rejection, StreamEvent, write_line};
use tidewater_chain::{Height, Transfer};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::yield_now;
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::lines::{Line, Lines};
use super::server::Alongside;
use super::{Api, Shared, streaming};
use crate::desk::{Answer, Caller, MAX_BATCH, Outcome, Placed, Waiter};

/// With this many transfers unanswered, or their answers unread, a stream's input waits.
const MAX_UNANSWERED: usize = 65_536;
/// A line refused before it got a seat is outside the desk's limit, so a stream may have far fewer of those.
const UNSEATED_COST: usize = 256;
/// Small enough that the client checks one chunk while the next is written.
const CHUNK_BYTES: usize = 48 << 10;

/// Submit many transfers, and stream their receipts.
///
/// Send one transfer a line, and read the answers while you send. Every line that is not blank gets one `final`,
/// `expired` or `rejected`. The answer ends when the input has ended and all of it is answered.
#[utoipa::path(post, path = "/v1/transfers/stream", tag = "transfers",
    request_body(content = Transfer, content_type = NDJSON),
    responses((status = 200, description = "One event a line", body = StreamEvent, content_type = NDJSON)))]
pub(super) async fn submit_many(
    State(api): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(alongside): Extension<Alongside>,
    body: Body,
) -> Response {
    let (room, (client, answers)) = (Arc::new(Semaphore::new(MAX_UNANSWERED)), mpsc::unbounded_channel());
    let input = Input { api: api.clone(), caller, room: room.clone(), client };
    // Apart from the answer, it keeps reading while a client that is still sending reads nothing.
    alongside.run(async move {
        tokio::select! {
            () = input.read(body) => {}
            () = input.client.closed() => {}
        }
    });
    // It must ask for the body before we answer, or a client that expects "100 Continue" never sends it.
    yield_now().await;

    let mut heartbeat = interval(HEARTBEAT_INTERVAL);
    heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let output = Output { api, room, answers, heartbeat, proven: None };
    streaming(NDJSON, unfold(output, async |mut output| Some((output.next_chunk().await?, output))))
}

struct Input {
    api: Arc<Api>,
    caller: Arc<Caller>,
    room: Arc<Semaphore>,
    client: mpsc::UnboundedSender<Answer>,
}

impl Input {
    async fn read(&self, body: Body) {
        let (mut chunks, mut lines) = (body.into_data_stream(), Lines::default());
        while let Some(chunk) = chunks.next().await {
            let Ok(chunk) = chunk else { return };
            let mut rest = &chunk[..];
            while !rest.is_empty() {
                self.take(iter::from_fn(|| lines.next(&mut rest)).take(MAX_BATCH).collect()).await;
            }
        }
        self.take(lines.end_line().into_iter().collect()).await;
    }

    async fn take(&self, lines: Vec<Line>) {
        let (arrived, mut waiters, mut cost) = (Instant::now(), Vec::with_capacity(lines.len()), 0);
        for (line, parsed) in lines {
            let id = parsed.ok().map(|transfer| transfer.id(&self.api.node.chain.id()));
            let (line, client) = (Some(line), self.client.clone());
            match (id.zip(parsed.ok()), self.api.desk.seat(&self.caller)) {
                (Some((id, transfer)), Some(seat)) => {
                    waiters.push(Waiter { id, transfer, line, arrived, client, seat })
                }
                _ => {
                    let outcome = Outcome::rejected(parsed.err().unwrap_or(Code::Busy));
                    let _ = client.send(Answer { id, line, outcome, seat: None });
                    cost += UNSEATED_COST;
                }
            }
        }
        if let Ok(room) = self.room.acquire_many((cost + waiters.len()) as u32).await {
            room.forget();
        }
        if !waiters.is_empty() {
            self.api.desk.submit(&self.caller, waiters).await;
        }
    }
}

struct Output {
    api: Arc<Api>,
    room: Arc<Semaphore>,
    answers: mpsc::UnboundedReceiver<Answer>,
    heartbeat: Interval,
    /// The block whose proof was sent last.
    proven: Option<Height>,
}

impl Output {
    /// `None` once the input and every waiter are gone.
    async fn next_chunk(&mut self) -> Option<Bytes> {
        let mut chunk = Vec::new();
        tokio::select! {
            biased;
            _ = self.heartbeat.tick() => {
                write_line(&StreamEvent::Heartbeat { height: self.api.node.height() }, &mut chunk);
            }
            first = self.answers.recv() => self.write_answers(first?, &mut chunk),
        }
        Some(chunk.into())
    }

    fn write_answers(&mut self, first: Answer, chunk: &mut Vec<u8>) {
        let (mut next, mut room, mut final_at, mut names) = (Some(first), 0, None, Vec::new());
        while let Some(answer) = next {
            room += if answer.seat.is_some() { 1 } else { UNSEATED_COST };
            names.push(answer.outcome.name());
            if let Outcome::Final(placed) = &answer.outcome {
                final_at = final_at.or(placed.final_at);
            }
            self.write_answer(answer, chunk);
            next = if chunk.len() < CHUNK_BYTES { self.answers.try_recv().ok() } else { None };
        }
        self.room.add_permits(room);

        let metrics = &self.api.node.metrics;
        names.chunk_by(PartialEq::eq).for_each(|same| metrics.count_answers(same[0], same.len()));
        if let Some(final_at) = final_at {
            metrics.time_stage("reply", final_at.elapsed());
        }
    }

    fn write_answer(&mut self, Answer { id, line, outcome, .. }: Answer, chunk: &mut Vec<u8>) {
        let event = match (outcome, id) {
            (Outcome::Final(Placed { proof, index, path, signature, .. }), Some(id)) => {
                let height = proof.header.height;
                if self.proven.replace(height) != Some(height) {
                    write_line(&StreamEvent::Block { proof }, chunk);
                }
                StreamEvent::Final(Inclusion { id, height, index, path, signature })
            }
            (Outcome::Expired, Some(id)) => StreamEvent::Expired { id },
            (Outcome::Rejected { code, retry_after }, id) => {
                let retry_after_ms = retry_after.map(|wait| wait.as_millis() as u64);
                StreamEvent::Rejected(Rejection { line: line.unwrap_or_default(), id, code, retry_after_ms })
            }
            _ => return,
        };
        write_line(&event, chunk);
    }
}
