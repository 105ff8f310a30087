//! The simulated driver of a node's hub. It takes turns with the node, and its work costs the node's thread nothing.

use crate::clients::Response;
use crate::time::{MILLISECOND, Micros};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_core::{Frame, Hub, HubInput, HubOutput, Input, Reading, Reply, RequestId};

/// As over gRPC.
const WORKING_EVERY: Micros = 100 * MILLISECOND;

pub(super) struct HubDriver {
    pub hub: Hub,
    pub inbox: Vec<HubInput>,
    pub responses: Vec<(RequestId, Response)>,
    /// Subscriptions without a first frame, and when each last had a sign of life.
    waiting: BTreeMap<RequestId, Micros>,
    /// Whether some sinks read in fits and starts.
    has_slow_readers: bool,
}

impl HubDriver {
    pub fn new(cores: usize, has_slow_readers: bool) -> Self {
        Self { hub: Hub::new(cores), inbox: vec![], responses: vec![], waiting: BTreeMap::new(), has_slow_readers }
    }

    fn send(&mut self, readers: Vec<RequestId>, frame: Arc<Frame>) {
        self.responses.extend(readers.into_iter().map(|id| (id, Response::Frame(frame.clone()))));
    }

    /// Returns how long it can wait for its next turn.
    pub fn turn(&mut self, now: Micros, has_leader: bool, to_node: &mut Vec<Input>) -> Micros {
        for input in self.inbox.drain(..) {
            match input {
                HubInput::Request { id, reading: Reading::Subscribe { .. }, .. } => _ = self.waiting.insert(id, now),
                HubInput::Cancel(id) => _ = self.waiting.remove(&id),
                _ => {}
            }
            self.hub.handle(input);
        }
        let is_backed_up = |id: RequestId| self.has_slow_readers && (id + now / MILLISECOND).is_multiple_of(3);
        let mut outputs = vec![];
        let deadline = self.hub.flush(now, is_backed_up, &mut outputs);
        for output in outputs {
            match output {
                HubOutput::ToNode(request) => to_node.push(Input::FromHub(request)),
                HubOutput::Frame { readers, frame } => self.send(readers, frame),
                HubOutput::Snapshot { readers, snapshot } => self.send(readers, snapshot.frame()),
                HubOutput::Refused { id, refusal } => {
                    self.responses.push((id, Response::Reply(Reply::Refused(refusal))))
                }
            }
        }
        self.waiting.retain(|id, _| {
            !self.responses.iter().any(|(answered, response)| answered == id && !matches!(response, Response::Working))
        });
        for (&id, told) in self.waiting.iter_mut().filter(|(_, told)| has_leader && now >= **told + WORKING_EVERY) {
            *told = now;
            self.responses.push((id, Response::Working));
        }
        deadline.saturating_sub(now)
    }
}
