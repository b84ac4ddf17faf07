//! The byte-bounded queue between any number of sending threads and one writing task.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::error::SendError;
use crate::frame::Frame;

/// Charged for each frame on top of its payload, so that the byte limit also bounds the frame count.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// A batch ends once it holds this many bytes. The batch being written is outside the queue's limit.
const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct FrameQueue {
    max_frame_bytes: usize,
    max_queued_bytes: usize,
    state: Mutex<State>,
    space_available: Notify,
}

#[derive(Default)]
struct State {
    frames: VecDeque<Frame>,
    queued_bytes: usize,
    is_closed: bool,
    consumer: Option<Waker>,
}

fn get_charged_bytes(frame: &Frame) -> usize {
    frame.payload.len() + FRAME_OVERHEAD_BYTES
}

impl FrameQueue {
    pub fn new(max_frame_bytes: usize, max_queued_bytes: usize) -> Self {
        Self { max_frame_bytes, max_queued_bytes, state: Mutex::default(), space_available: Notify::new() }
    }

    /// Never blocks. An empty queue accepts any frame of up to `max_frame_bytes`.
    pub fn push_frame(&self, frame: Frame) -> Result<(), SendError> {
        self.push_frames([frame])
    }

    /// Queues `frames` under one lock, up to the first that fails.
    pub fn push_frames(&self, frames: impl IntoIterator<Item = Frame>) -> Result<(), SendError> {
        let mut state = self.state.lock();
        let result = frames.into_iter().try_for_each(|frame| self.append_frame(&mut state, frame));
        let has_frames = !state.frames.is_empty();
        let consumer = state.consumer.take_if(|_| has_frames);
        drop(state);
        if let Some(consumer) = consumer {
            consumer.wake();
        }
        result
    }

    fn append_frame(&self, state: &mut State, frame: Frame) -> Result<(), SendError> {
        if frame.payload.len() > self.max_frame_bytes {
            let length = frame.payload.len();
            return Err(SendError::FrameTooLarge { length, limit: self.max_frame_bytes });
        }
        if state.is_closed {
            return Err(SendError::Closed);
        }
        let queued_bytes = state.queued_bytes + get_charged_bytes(&frame);
        if queued_bytes > self.max_queued_bytes && !state.frames.is_empty() {
            return Err(SendError::QueueFull { limit: self.max_queued_bytes });
        }
        state.queued_bytes = queued_bytes;
        state.frames.push_back(frame);
        Ok(())
    }

    /// Like `push_frame`, but waits while the queue is full.
    pub async fn push_frame_when_ready(&self, frame: Frame) -> Result<(), SendError> {
        loop {
            let space_available = self.space_available.notified();
            match self.push_frame(frame.clone()) {
                Err(SendError::QueueFull { .. }) => space_available.await,
                result => return result,
            }
        }
    }

    /// Ready once the queue holds a frame or is closed. Only one task may poll a queue.
    pub fn poll_ready(&self, context: &Context) -> Poll<()> {
        let mut state = self.state.lock();
        if state.frames.is_empty() && !state.is_closed {
            state.consumer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Removes the oldest frames. The batch is empty only if the queue is closed and drained.
    pub fn poll_batch(&self, context: &Context) -> Poll<Vec<Frame>> {
        std::task::ready!(self.poll_ready(context));
        let mut state = self.state.lock();
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < BATCH_BYTES
            && let Some(frame) = state.frames.pop_front()
        {
            batch_bytes += get_charged_bytes(&frame);
            batch.push(frame);
        }
        state.queued_bytes -= batch_bytes;
        drop(state);
        self.space_available.notify_waiters();
        Poll::Ready(batch)
    }

    /// Discards every queued frame and returns their count.
    pub fn discard_frames(&self) -> usize {
        let mut state = self.state.lock();
        state.queued_bytes = 0;
        let frames = std::mem::take(&mut state.frames);
        drop(state);
        self.space_available.notify_waiters();
        frames.len()
    }

    /// Refuses further frames. Queued frames can still be removed.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let consumer = state.consumer.take();
        drop(state);
        if let Some(consumer) = consumer {
            consumer.wake();
        }
        self.space_available.notify_waiters();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frame(length: usize) -> Frame {
        Frame::from_payload(vec![0; length].into())
    }

    #[test]
    fn limit_bounds_bytes_and_frame_count() {
        let queue = FrameQueue::new(1000, 10 * FRAME_OVERHEAD_BYTES);
        assert!(matches!(queue.push_frame(create_frame(1001)), Err(SendError::FrameTooLarge { .. })));
        assert_eq!(queue.push_frame(create_frame(1000)), Ok(()));
        assert!(matches!(queue.push_frame(create_frame(0)), Err(SendError::QueueFull { .. })));
        assert_eq!(queue.discard_frames(), 1);
        assert_eq!((0..100).filter(|_| queue.push_frame(create_frame(0)).is_ok()).count(), 10);
    }

    #[test]
    fn closed_queue_refuses_frames_and_drains() {
        let context = Context::from_waker(Waker::noop());
        let queue = FrameQueue::new(1000, 1000);
        assert_eq!(queue.poll_batch(&context), Poll::Pending);
        queue.push_frame(create_frame(1)).unwrap();
        queue.close();
        assert_eq!(queue.push_frame(create_frame(2)), Err(SendError::Closed));
        assert_eq!(queue.poll_batch(&context), Poll::Ready(vec![create_frame(1)]));
        assert_eq!(queue.poll_batch(&context), Poll::Ready(vec![]));
    }
}
