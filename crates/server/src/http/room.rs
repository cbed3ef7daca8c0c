//! Bounds the memory of large answers that are written and not yet sent: whole blocks, and whatever holds a long proof.

use std::time::Duration;

use axum::body::Bytes;
use tidewater_api::Code;
use tidewater_chain::Chain;
use tokio::time::sleep;

use super::backlog::Backlogs;
use crate::asker::Asker;
use crate::gate::{Gate, Pass};

const MAX_UNSENT_BYTES: usize = 256 << 20;
/// More than a full block takes as JSON, at the default limit.
const RESERVED_BYTES: usize = 12 << 20;
/// An answer of this size takes about what a connection's buffers do, and so needs no room.
pub(super) const SMALL_BYTES: usize = 64 << 10;
/// How often those who are in the way of others are looked for.
const HOARDING_CHECK: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Room(Gate);

impl Room {
    pub(super) fn new() -> Self {
        Self(Gate::new(MAX_UNSENT_BYTES, RESERVED_BYTES).keeping(MAX_UNSENT_BYTES / 4))
    }

    /// A client may read as slowly as it likes, until others need the room. Then slow connections are closed, first those of
    /// the addresses that hold most, and only as many as it takes. It tells `on_closed` how many.
    pub(super) async fn close_hoarders(self, backlogs: Backlogs, on_closed: impl Fn(usize)) {
        loop {
            sleep(HOARDING_CHECK).await;
            let (lacking, holders) = self.0.in_the_way();
            if !holders.is_empty() {
                on_closed(backlogs.close_slowest(holders, lacking));
            }
        }
    }

    pub(super) fn try_reserve(&self) -> Option<Pass> {
        self.0.try_take(Asker::current(), RESERVED_BYTES)
    }

    pub(super) async fn reserve(&self) -> Result<Pass, Code> {
        self.0.enter().await
    }

    pub(super) async fn reserve_for_block(&self, chain: &Chain) -> Result<Pass, Code> {
        self.expect(chain.scaled(RESERVED_BYTES as u64) as usize);
        self.reserve().await
    }

    /// Those who wait take all the room that comes free, so beside them no answer can outgrow its reservation.
    fn expect(&self, length: usize) {
        self.0.raise_portion(length.min(MAX_UNSENT_BYTES / 2));
    }

    /// The room that so many bytes need, if any, which must be free now.
    pub(super) fn take(&self, length: usize) -> Result<Option<Pass>, Code> {
        let take = || self.0.try_take(Asker::current(), length.min(MAX_UNSENT_BYTES)).ok_or(Code::Busy);
        (length > SMALL_BYTES).then(take).transpose()
    }

    /// Counts `bytes` until the socket has taken them. What they need beyond the `reserved` must be free now, for to wait with
    /// them in hand would bound nothing.
    pub(super) fn hold(
        &self,
        bytes: impl AsRef<[u8]> + Send + 'static,
        reserved: Option<Pass>,
    ) -> Result<Bytes, Code> {
        let length = bytes.as_ref().len();
        let counted = match reserved {
            Some(reserved) => {
                self.expect(length);
                Some(reserved.resize(length.min(MAX_UNSENT_BYTES)).ok_or(Code::Busy)?)
            }
            None => self.take(length)?,
        };
        Ok(Bytes::from_owner(Unsent { bytes, _counted: counted }))
    }
}

struct Unsent<T> {
    bytes: T,
    _counted: Option<Pass>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::task::JoinHandle;

    use super::*;

    /// Each asks for full blocks as JSON, and reads just enough not to be closed.
    #[test]
    fn four_addresses_that_hardly_read_leave_room_for_another() {
        let room = Room::new();
        let hoard = async || Vec::from_iter(from_fn(|| room.try_reserve()?.resize(10 << 20)));
        let _held = [1, 2, 3, 4].map(|origin| Asker { origin, connection: 0 }.scope(hoard()).now_or_never());
        assert!(room.try_reserve().is_some(), "another client is turned away");
    }

    #[tokio::test(start_paused = true)]
    async fn forty_readers_of_a_block_that_outgrows_its_reservation_all_get_it_at_their_second_try() {
        static LARGE: [u8; 38 << 20] = [0; 38 << 20];
        let room = Room::new();
        let fetch = async || {
            let reserved = room.reserve().await?;
            sleep(Duration::from_millis(50)).await;
            room.hold(LARGE.as_slice(), Some(reserved)).map(drop)
        };
        let read = |origin| {
            Asker { origin, connection: 0 }.scope(async { fetch().await.is_ok() || fetch().await.is_ok() })
        };
        assert_eq!(futures_util::future::join_all((0..40).map(read)).await, [true; 40]);
    }

    const BLOCK_BYTES: usize = 10 << 20;

    /// A room that is watched, on a clock that is paused.
    struct Scene(Room, Backlogs);

    impl Scene {
        fn new() -> Self {
            let (room, backlogs) = (Room::new(), Backlogs::default());
            tokio::spawn(room.clone().close_hoarders(backlogs.clone(), drop));
            Self(room, backlogs)
        }

        /// Asks for a full block, reads it at that pace, and says whether it got all of it.
        fn fetch(&self, asker: Asker, kb_per_s: usize) -> impl Future<Output = bool> + use<> {
            static BLOCK: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
            let (room, (ours, mut theirs)) = (self.0.clone(), duplex(kb_per_s * 100));
            let mut socket = self.1.watch(ours);
            let send = async move {
                let block = room.hold(BLOCK.as_slice(), Some(room.reserve().await.ok()?)).ok()?;
                socket.write_all(&block).await.ok()?;
                socket.flush().await.ok()
            };
            asker.scope(async move {
                let read = async {
                    while theirs.read(&mut vec![0; kb_per_s * 100]).await.is_ok() {
                        sleep(Duration::from_millis(100)).await;
                    }
                };
                tokio::select! {
                    sent = send => sent.is_some(),
                    () = read => false,
                }
            })
        }

        /// Each address on the 16 connections that the proxy allows. They ask again as soon as they are closed or refused.
        fn hoard(&self, addresses: u16) {
            for number in 0..addresses * 16 {
                let scene = Self(self.0.clone(), self.1.clone());
                tokio::spawn(async move {
                    loop {
                        scene
                            .fetch(Asker { origin: 1 + usize::from(number) / 16, connection: number }, 2)
                            .await;
                    }
                });
            }
        }

        /// Fills the room with one block for each address, from 1 on.
        fn fill(&self, kb_per_s: impl Fn(usize) -> usize) -> Vec<JoinHandle<bool>> {
            let fetch = |origin| self.fetch(Asker { origin, connection: 0 }, kb_per_s(origin));
            (1..=25).map(fetch).map(tokio::spawn).collect()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_client_gets_whole_blocks_beside_hoarders_who_keep_coming_back() {
        for addresses in [4, 12, 30] {
            let scene = Scene::new();
            scene.hoard(addresses);
            sleep(Duration::from_secs(5)).await;
            for _ in 0..2 {
                assert!(scene.fetch(Asker::default(), 500).await, "it is not served beside {addresses}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_readers_stay_until_another_needs_the_room_and_then_only_the_slowest_goes() {
        let scene = Scene::new();
        let readers = scene.fill(|origin| if origin == 7 { 100 } else { 200 });
        sleep(Duration::from_secs(30)).await;
        assert!(!readers.iter().any(JoinHandle::is_finished));
        assert!(scene.fetch(Asker::default(), 10_000).await, "another client is turned away");
        for (origin, reader) in (1..).zip(readers) {
            assert_eq!(reader.await.unwrap(), origin != 7);
        }
    }

    /// A long proof cannot wait for room.
    #[tokio::test(start_paused = true)]
    async fn one_who_was_refused_finds_room_when_it_comes_back() {
        let scene = Scene::new();
        scene.fill(|_| 2);
        sleep(Duration::from_secs(5)).await;
        assert!(scene.0.take(BLOCK_BYTES).is_err());
        sleep(Duration::from_secs(1)).await;
        assert!(scene.0.take(BLOCK_BYTES).is_ok(), "it is turned away again");
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_read_at_a_fair_pace_are_not_closed_for_others() {
        let scene = Scene::new();
        let readers = scene.fill(|_| 1_100);
        scene.hoard(1);
        for reader in readers {
            assert!(reader.await.unwrap());
        }
    }

    /// It holds two blocks, and each of the others only one.
    #[tokio::test(start_paused = true)]
    async fn a_hoarder_who_reads_at_a_fair_pace_shields_no_slower_ones() {
        let scene = Scene::new();
        for connection in 0..2 {
            tokio::spawn(scene.fetch(Asker { origin: 100, connection }, 1_100));
        }
        scene.fill(|_| 2);
        sleep(Duration::from_secs(4)).await;
        assert!(scene.fetch(Asker::default(), 10_000).await, "another client is turned away");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_that_holds_more_goes_before_slower_ones() {
        let scene = Scene::new();
        let greedy =
            [0, 1].map(|connection| tokio::spawn(scene.fetch(Asker { origin: 100, connection }, 200)));
        let fetch = |origin| tokio::spawn(scene.fetch(Asker { origin, connection: 0 }, 100));
        let modest = Vec::from_iter((1..=23).map(fetch));
        sleep(Duration::from_secs(4)).await;
        assert!(scene.fetch(Asker::default(), 10_000).await, "another client is turned away");
        assert!(greedy.iter().any(JoinHandle::is_finished) && !modest.iter().any(JoinHandle::is_finished));
    }
}
