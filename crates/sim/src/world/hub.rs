//! The simulated driver of a node's hub. It takes turns with the node, and its work costs the node's thread nothing.

use crate::clients::Response;
use crate::time::{MILLISECOND, Micros};
use std::sync::Arc;
use wavefront_core::{Hub, HubInput, HubOutput, Input, Reply, RequestId};

pub(super) struct HubDriver {
    pub hub: Hub,
    pub inbox: Vec<HubInput>,
    pub responses: Vec<(RequestId, Response)>,
    /// Whether some sinks read in fits and starts.
    has_slow_readers: bool,
}

impl HubDriver {
    pub fn new(cores: usize, has_slow_readers: bool) -> Self {
        Self { hub: Hub::new(cores), inbox: vec![], responses: vec![], has_slow_readers }
    }

    /// Returns how long it can wait for its next turn.
    pub fn turn(&mut self, now: Micros, to_node: &mut Vec<Input>) -> Micros {
        self.inbox.drain(..).for_each(|input| self.hub.handle(input));
        let is_backed_up = |id: RequestId| self.has_slow_readers && (id + now / MILLISECOND).is_multiple_of(3);
        let mut outputs = vec![];
        let deadline = self.hub.flush(now, is_backed_up, &mut outputs);
        for output in outputs {
            match output {
                HubOutput::ToNode(request) => to_node.push(Input::FromHub(request)),
                HubOutput::Frame { readers, frame, part } => {
                    let frame = part.map_or(frame.clone(), |part| Arc::new(part.part_of(&frame)));
                    self.responses.extend(readers.into_iter().map(|id| (id, Response::Frame(frame.clone()))));
                }
                HubOutput::Refused { id, refusal } => {
                    self.responses.push((id, Response::Reply(Reply::Refused(refusal))))
                }
            }
        }
        deadline.saturating_sub(now)
    }
}
