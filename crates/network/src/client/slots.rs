//! The client port's connection limit. Neither one token nor idle connections can keep other clients out.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::token::Credential;
use attestlog_types::wire::Scopes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Clients reconnect at once, so a shorter time would make those above the limit evict each other in a loop.
const MIN_IDLE_TIME: Duration = Duration::from_secs(5);
/// What a token's connections may hold in unfinished frames. Further ones are not read meanwhile.
pub(super) const MAX_TOKEN_FRAME_BYTES: usize = 64 << 20;

pub(super) struct ConnectionSlots {
    limit: usize,
    activities_by_token: Mutex<HashMap<Credential, Vec<Arc<Activity>>>>,
}

pub(super) struct Activity {
    pub scopes: Scopes,
    pub request_time: Mutex<Instant>,
    pub evicted: CancellationToken,
    /// Shared by the connections of one token.
    pub frame_bytes: Arc<Semaphore>,
}

/// Dropping it frees the slot.
pub(super) struct Slot {
    slots: Arc<ConnectionSlots>,
    pub credential: Credential,
    pub activity: Arc<Activity>,
}

impl ConnectionSlots {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, activities_by_token: Mutex::default() })
    }

    /// At the limit, takes the least recently used slot of the token that has the most, if that slot is idle or
    /// that token keeps at least as many as `credential` then has.
    pub fn acquire_slot(self: &Arc<Self>, credential: Credential, scopes: Scopes) -> Option<Slot> {
        let mut by_token = self.activities_by_token.lock();
        if by_token.values().map(Vec::len).sum::<usize>() >= self.limit {
            let own_count = by_token.get(&credential).map_or(0, Vec::len);
            let largest = by_token.values_mut().max_by_key(|activities| activities.len())?;
            let (request_time, index) =
                largest.iter().map(|activity| *activity.request_time.lock()).zip(0..).min()?;
            if largest.len() <= own_count + 1 && request_time.elapsed() < MIN_IDLE_TIME {
                return None;
            }
            largest.swap_remove(index).evicted.cancel();
        }
        let activities = by_token.entry(credential).or_default();
        let frame_bytes = activities
            .first()
            .map_or_else(|| Semaphore::new(MAX_TOKEN_FRAME_BYTES).into(), |other| other.frame_bytes.clone());
        let activity = Arc::new(Activity {
            scopes,
            request_time: Instant::now().into(),
            evicted: CancellationToken::new(),
            frame_bytes,
        });
        activities.push(activity.clone());
        Some(Slot { slots: self.clone(), credential, activity })
    }

    /// Evicts the connections whose token no longer has their scopes.
    pub fn evict_unauthorized(&self, authorize: impl Fn(&Credential) -> Option<Scopes>) {
        for (credential, activities) in self.activities_by_token.lock().iter() {
            let scopes = authorize(credential);
            for activity in
                activities.iter().filter(|it| Some(it.scopes) != scopes && !it.evicted.is_cancelled())
            {
                tracing::info!("closing a client connection: its token was revoked or changed");
                activity.evicted.cancel();
            }
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut by_token = self.slots.activities_by_token.lock();
        let Some(activities) = by_token.get_mut(&self.credential) else { return };
        activities.retain(|activity| !Arc::ptr_eq(activity, &self.activity));
        if activities.is_empty() {
            by_token.remove(&self.credential);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_port_evicts_the_largest_token_down_to_an_equal_share_and_then_only_idle_connections() {
        let slots = ConnectionSlots::new(4);
        let acquire = |token: &str| slots.acquire_slot(Credential::from_bearer(token), Scopes::ALL);
        let count_evicted =
            |held: &[Slot]| held.iter().filter(|slot| slot.activity.evicted.is_cancelled()).count();
        let first: Vec<_> = std::iter::from_fn(|| acquire("first")).collect();
        let second: Vec<_> = std::iter::from_fn(|| acquire("second")).collect();
        assert_eq!((first.len(), second.len(), count_evicted(&first)), (4, 2, 2));
        assert!(acquire("first").is_none());

        for slot in first.iter().chain(&second) {
            *slot.activity.request_time.lock() -= MIN_IDLE_TIME;
        }
        assert!(acquire("first").is_some());
        assert_eq!(count_evicted(&first) + count_evicted(&second), 3);
    }
}
