//! Sends each fetch of a body to one relay, and to the other only if the first refuses it or stalls.
//!
//! A relay answers every fetch. One that answers pings is only busy, and asking another would double the load that slows
//! it. All fetches share one timer, which backs off to the time that they take, so that waiting costs few wake-ups.

use epochwall_protocol::content::Content;
use epochwall_protocol::messages::{AgentToRelay, BodyKey};
use epochwall_protocol::timing::FETCH_CHECK_INTERVAL;
use epochwall_protocol::{LinkId, Time};

use super::AgentAction;
use super::deltas::DeltaBase;
use super::uplinks::Uplinks;

/// The interval between checks doubles at most this often.
const DOUBLING_LIMIT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RequestState {
    Unsent,
    Sent {
        link: LinkId,
        was_checked: bool,
    },
    /// It is sent again at the next check.
    Refused {
        link: LinkId,
    },
    /// A job is applying the delta that has answered it.
    Applying,
}

#[derive(Clone, Debug)]
pub(super) struct BodyRequest {
    pub key: BodyKey,
    /// Set if the request asks for a delta.
    base: Option<DeltaBase>,
    pub is_prepared: bool,
    /// No gate waits for it yet.
    is_background: bool,
    was_refused: bool,
    state: RequestState,
}

#[derive(Clone, Debug, Default)]
pub(super) struct BodyRequests {
    requests: Vec<BodyRequest>,
    /// Set while there are requests.
    check_at: Option<Time>,
    doubling_count: u32,
    /// The last check has pinged every link, for background requests. The next one only compares their answers.
    is_probing: bool,
}

impl BodyRequests {
    pub fn add_request(&mut self, key: BodyKey, base: Option<DeltaBase>, is_prepared: bool) {
        let (state, is_background) = (RequestState::Unsent, is_prepared);
        self.requests.push(BodyRequest { key, base, is_prepared, is_background, was_refused: false, state });
    }

    /// Sends a request for a delta again at once, without its base.
    pub fn request_whole_body(&mut self, request: BodyRequest) {
        self.requests.push(BodyRequest { base: None, state: RequestState::Unsent, ..request });
    }

    /// Returns the content that the delta with `key` applies to, unless no request awaits that delta.
    pub fn take_delta_base(&mut self, key: &BodyKey) -> Option<Content> {
        let mut content = None;
        for request in self.requests.iter_mut().filter(|request| request.state != RequestState::Applying) {
            if let Some(base) = request.base.as_ref().filter(|_| request.is_answered_by(key)) {
                content = Some(base.content.clone());
                request.state = RequestState::Applying;
            }
        }
        content
    }

    /// Sends a refused request again: at once for a newer key, and otherwise at the next check.
    pub fn repeat_request(&mut self, request: BodyRequest, newest_key: &BodyKey) {
        let state = match request.state {
            _ if request.key != *newest_key => RequestState::Unsent,
            RequestState::Sent { link, .. } => RequestState::Refused { link },
            state => state,
        };
        // The wait for the first refusal says nothing about the other relay.
        if !request.was_refused {
            self.doubling_count = 0;
        }
        self.requests.push(BodyRequest { key: newest_key.clone(), was_refused: true, state, ..request });
    }

    /// Removes the requests that a body, or without `is_found` a refusal, has answered.
    pub fn take_answered(&mut self, key: &BodyKey, is_found: bool) -> Vec<BodyRequest> {
        let answered: Vec<_> = self.requests.extract_if(.., |request| request.is_answered_by(key)).collect();
        let is_prompt = |request: &BodyRequest| matches!(request.state, RequestState::Sent { was_checked: false, .. });
        if is_found && answered.iter().any(is_prompt) {
            self.doubling_count = self.doubling_count.saturating_sub(1);
        }
        answered
    }

    pub fn retain_requests(&mut self, is_needed: impl FnMut(&BodyRequest) -> bool) {
        self.requests.retain(is_needed);
    }

    /// Records that a gate now waits for the prepared bodies that `is_match` selects.
    pub fn promote_requests(&mut self, is_match: impl Fn(&BodyKey) -> bool) {
        for request in self.requests.iter_mut().filter(|request| is_match(&request.key)) {
            request.is_background = false;
        }
    }

    /// Returns whether a gate may be waiting for a body.
    pub fn has_foreground_request(&self) -> bool {
        self.requests.iter().any(|request| !request.is_background)
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.check_at
    }

    pub fn handle_link_closed(&mut self, closed_link: LinkId) {
        for request in &mut self.requests {
            if matches!(request.state, RequestState::Sent { link, .. } if link == closed_link) {
                request.state = RequestState::Unsent;
            }
        }
    }

    /// Call this when a link has become usable.
    pub fn request_check(&mut self) {
        self.check_at = self.check_at.map(|_| Time::ZERO);
    }

    pub fn send_requests<I>(&mut self, uplinks: &mut Uplinks, now: Time, actions: &mut impl Extend<AgentAction<I>>) {
        let is_check_due = self.check_at.take_if(|time| now >= *time).is_some();
        let has_foreground_request = self.has_foreground_request();
        for request in self.requests.iter_mut().filter(|request| is_check_due || request.state == RequestState::Unsent)
        {
            actions.extend(request.advance_state(uplinks, has_foreground_request, now));
        }
        if is_check_due {
            self.is_probing = !self.is_probing && !has_foreground_request && !self.requests.is_empty();
            // Congestion that delays both answers must not move a large body to the other link.
            for link in Vec::from_iter(uplinks.list_ready_links().filter(|_| self.is_probing)) {
                actions.extend(uplinks.start_ping(link, now));
            }
        }
        self.is_probing &= !self.requests.is_empty();
        self.doubling_count = match has_foreground_request {
            true => (self.doubling_count + u32::from(is_check_due)).min(DOUBLING_LIMIT),
            false => 0,
        };
        // A prepared body is large and goes to many hosts, so a relay that has answered once is seldom checked again.
        let is_unchecked = |request: &BodyRequest| {
            !request.was_refused && matches!(request.state, RequestState::Sent { was_checked: false, .. })
        };
        let is_urgent = has_foreground_request || self.is_probing || self.requests.iter().any(is_unchecked);
        let latest_at =
            now + FETCH_CHECK_INTERVAL * (1 << if is_urgent { self.doubling_count } else { DOUBLING_LIMIT });
        self.check_at =
            (!self.requests.is_empty()).then(|| self.check_at.map_or(latest_at, |time| time.min(latest_at)));
    }
}

impl BodyRequest {
    /// Returns whether a refusal of this request may concern only its delta. A committed upload has no body at all.
    pub fn may_have_whole_body(&self) -> bool {
        self.base.is_some() && (self.is_background || !self.is_prepared)
    }

    fn build_sent_key(&self) -> BodyKey {
        self.base.as_ref().map_or_else(|| self.key.clone(), |base| self.key.derive_delta_key(&base.key))
    }

    fn is_answered_by(&self, key: &BodyKey) -> bool {
        self.key.revision == key.revision && self.build_sent_key() == *key
    }

    /// Returns the fetch, or the ping that tests the link which owes its answer.
    fn advance_state<I>(&mut self, uplinks: &mut Uplinks, may_ping: bool, now: Time) -> Option<AgentAction<I>> {
        let link = match self.state {
            RequestState::Applying => return None,
            RequestState::Unsent if self.is_background => uplinks.choose_idle_link(now)?,
            RequestState::Unsent => uplinks.choose_fetch_link(None, now)?,
            RequestState::Refused { link } => uplinks.choose_fetch_link(Some(link), now)?,
            RequestState::Sent { link, .. } => {
                let is_better = |&other: &LinkId| uplinks.rank_link(other, now) < uplinks.rank_link(link, now);
                let Some(other) = uplinks.choose_fetch_link(Some(link), now).filter(is_better) else {
                    self.state = RequestState::Sent { link, was_checked: true };
                    return may_ping.then(|| uplinks.start_ping(link, now))?;
                };
                other
            }
        };
        self.state = RequestState::Sent { link, was_checked: false };
        Some(AgentAction::Send(link, AgentToRelay::Fetch(self.build_sent_key())))
    }
}
