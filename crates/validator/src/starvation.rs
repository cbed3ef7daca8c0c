//! Who is far shorter of processor than most. Such a validator may keep up as a voter, and so never trail, but leading more than
//! doubles its work. So it does not lead, and leaders treat it as one that is late.
//! See `docs/design/flow.md`.
//!
//! Each measures the share of the time in which its core thread could have run, and had no core. Whoever waits much tells the
//! coming leaders, and silence means that one does not. Where all wait alike, nobody is starved, for no other would lead better.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_chain::{ValidatorId, ValidatorSet, Window, quorum};

use crate::context::Context;
use crate::policy::consensus::ANNOUNCED_WINDOWS;
use crate::policy::starvation::{COMPARED_LEADERS, LEAST_PERCENT, LONGEST_LOOK, MEMORY, TIMES_THE_USUAL};
use crate::view::View;
use crate::{Message, Recipients, Time};

#[derive(Debug, Default)]
pub(crate) struct Starvation {
    /// Our own percentage at each recent look. The oldest is as old as the news of a peer's rise may be.
    ours: VecDeque<(Time, f64)>,
    /// What we last said, and when.
    said: (u8, Time),
    /// What each peer last said, and when.
    theirs: BTreeMap<ValidatorId, (u8, Time)>,
    /// The most that each of the last other leaders said in its window, the latest first.
    led: VecDeque<(Window, u8)>,
    /// Since when we have been among those who are told.
    told_since: Option<Time>,
}

impl Starvation {
    /// Our core thread has `waited` so long since the last call.
    pub(crate) fn on_waited(&mut self, cx: &mut Context, waited: Duration) {
        let took = self.ours.back().map_or(Duration::ZERO, |&(at, _)| cx.now - at);
        let latest = if waited < took { 100.0 * waited.div_duration_f64(took) } else { 100.0 };
        let percent = &mut cx.starvation.percent;
        *percent += (latest - *percent) * took.min(LONGEST_LOOK).div_duration_f64(MEMORY);
        self.ours.push_back((cx.now, *percent));
        let lag = cx.timing.retry + cx.timing.longest_way;
        while self.ours.get(1).is_some_and(|&(at, _)| cx.now >= at + lag) {
            self.ours.pop_front();
        }
    }

    /// See [`Message::Waiting`].
    pub(crate) fn on_word(&mut self, now: Time, from: ValidatorId, percent: u8) {
        self.theirs.insert(from, (percent.min(100), now));
    }

    /// Returns the peers that are starved, if we are to lead soon. To be called on every tick.
    pub(crate) fn tick(&mut self, cx: &mut Context, view: View, is_voting: bool) -> Vec<ValidatorId> {
        let ready = view.votor().ready_window();
        let leaders: ValidatorSet = cx.coming_leaders(ready.first(), ANNOUNCED_WINDOWS).collect();
        if is_voting {
            self.tell(cx, &leaders);
        }
        self.theirs.retain(|_, &mut (_, at)| cx.now < at + cx.timing.stall);
        self.watch_leader(cx, ready);
        self.told_since = self.told_since.or(Some(cx.now)).filter(|_| is_voting && leaders.contains(cx.me));
        let is_informed = self.told_since.is_some_and(|since| cx.now >= since + cx.timing.standstill);

        let ours = self.ours.iter().map(|&(_, percent)| percent as u8).min().unwrap_or(0);
        let bar = if is_informed { self.bar(cx, view, ours) } else { f64::INFINITY };
        cx.starvation.is_starved = f64::from(ours) >= bar;
        let led = self.led.iter().map(|&(_, percent)| f64::from(percent)).fold(0.0, f64::max);
        cx.starvation.is_acute = cx.starvation.percent >= bar.max(led * TIMES_THE_USUAL);
        self.theirs.iter().filter(|(_, it)| f64::from(it.0) >= bar).map(|(&peer, _)| peer).collect()
    }

    fn tell(&mut self, cx: &mut Context, leaders: &ValidatorSet) {
        let (percent, (said, at)) = (cx.starvation.percent, self.said);
        // When all begin to starve together, none must think that it is alone.
        let has_risen = percent > f64::from(said) * TIMES_THE_USUAL.sqrt();
        let wait = if has_risen { cx.timing.retry } else { cx.timing.silence };
        if percent >= LEAST_PERCENT / TIMES_THE_USUAL && cx.now >= at + wait {
            self.said = (percent.round() as u8, cx.now);
            let hears = |&leader: &ValidatorId| leader != cx.me && !cx.old_links.contains(leader);
            let to = Recipients::Many(leaders.iter().filter(hears).collect());
            cx.effects.send_all(to, vec![Message::Waiting(self.said.0)]);
        }
    }

    fn watch_leader(&mut self, cx: &Context, window: Window) {
        let leader = cx.leader(window);
        let percent = self.theirs.get(&leader).map_or(0, |&(percent, _)| percent);
        match self.led.front_mut() {
            Some((latest, most)) if *latest == window => *most = percent.max(*most),
            _ if leader != cx.me => self.led.push_front((window, percent)),
            _ => {}
        }
        self.led.truncate(COMPARED_LEADERS);
    }

    /// From what percentage one is starved. Three fifths of the stake that we hear say that they are well below it. So liars can
    /// make no more than two fifths resign, and keep them from it only where over a fifth of the honest wait as long.
    /// A peer on an old link cannot say, so its silence does not count as that word.
    fn bar(&self, cx: &Context, view: View, ours: u8) -> f64 {
        let said = self.theirs.iter().filter(|&(&id, _)| !cx.old_links.contains(id));
        let mute = cx.old_links.iter().filter(|&id| view.peers.presence().is_heard(cx.now, id));
        let mut all = Vec::from_iter(said.map(|(&id, &(percent, _))| (percent, id)).chain([(ours, cx.me)]));
        all.extend(mute.map(|id| (100, id)));
        all.sort_unstable_by(|a, b| b.cmp(a));
        let (heard, mut worse) = (u128::from(view.peers.presence().heard_stake()), 0);
        let usual = all.iter().find(|&&(_, id)| {
            worse += u128::from(view.committee().stake(id));
            worse * 100 > heard * u128::from(quorum::SOME_ALIVE)
        });
        usual.map_or(0.0, |&(percent, _)| f64::from(percent) * TIMES_THE_USUAL).max(LEAST_PERCENT)
    }
}

#[cfg(test)]
mod tests;
