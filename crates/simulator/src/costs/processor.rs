//! The threads of one process. Each runs one job at a time, and the busy ones share the cores equally.

use std::collections::{BTreeMap, VecDeque};

use strum::EnumCount;

use crate::world::Event;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub(crate) enum Thread {
    /// The consensus core and the Control lane.
    Control,
    /// The other lanes.
    Bulk,
    Clients,
    Executor,
}

/// A thread serves its queues in round-robin order, as the node serves its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    /// Holds the index of a process or of a submitter, as does `To`.
    From(usize),
    To(usize),
    Local,
}

#[derive(Debug)]
pub(crate) struct Job {
    pub cost_ns: u64,
    /// An event, and its delay from the end of the job.
    pub completion: Option<(u64, Event)>,
}

#[derive(Default)]
struct QueueState {
    jobs: VecDeque<Job>,
    /// Keeps the events of a connection in order, although their delays differ.
    last_event_us: u64,
}

#[derive(Default)]
struct ThreadState {
    queues: BTreeMap<Queue, QueueState>,
    /// The queues with jobs. The first job of the first one is running.
    ready_queues: VecDeque<Queue>,
    /// Of the running job.
    remaining_ns: u64,
}

impl ThreadState {
    fn is_busy(&self) -> bool {
        !self.ready_queues.is_empty()
    }

    /// Ends the running job and starts the next. Returns the event of the former, with its time.
    fn complete_job(&mut self, now_us: u64) -> Option<(u64, Event)> {
        let key = self.ready_queues.pop_front()?;
        let queue = self.queues.get_mut(&key).expect("a ready queue exists");
        let job = queue.jobs.pop_front().expect("a ready queue has a job");
        self.ready_queues.extend((!queue.jobs.is_empty()).then_some(key));
        let completion = job.completion.map(|(delay_us, event)| {
            queue.last_event_us = queue.last_event_us.max(now_us + delay_us);
            (queue.last_event_us, event)
        });
        self.remaining_ns = self.ready_queues.front().map_or(0, |key| self.queues[key].jobs[0].cost_ns);
        completion
    }
}

#[derive(Default)]
pub(crate) struct Processor {
    threads: [ThreadState; Thread::COUNT],
    /// The time up to which the threads have run. It is in the future during a pause.
    updated_ns: u64,
    /// The time of the earliest scheduled `ProcessorEvent::Timer`.
    timer_us: Option<u64>,
}

impl Processor {
    pub fn push_job(&mut self, thread: Thread, key: Queue, job: Job) {
        let thread = &mut self.threads[thread as usize];
        if !thread.is_busy() {
            thread.remaining_ns = job.cost_ns;
        }
        let jobs = &mut thread.queues.entry(key).or_default().jobs;
        thread.ready_queues.extend(jobs.is_empty().then_some(key));
        jobs.push_back(job);
    }

    /// Delays every job of `thread` by `cost_ns` of work.
    pub fn add_overhead(&mut self, thread: Thread, cost_ns: u64) {
        match &mut self.threads[thread as usize] {
            state if state.is_busy() => state.remaining_ns += cost_ns,
            _ => self.push_job(thread, Queue::Local, Job { cost_ns, completion: None }),
        }
    }

    pub fn pause_until(&mut self, end_us: u64) {
        self.updated_ns = self.updated_ns.max(end_us * 1000);
    }

    /// Returns the events of the jobs that are complete at `now_us`, each with its time.
    pub fn run_until(&mut self, now_us: u64, core_count: u64) -> Vec<(u64, Event)> {
        self.timer_us.take_if(|timer_us| *timer_us <= now_us);
        let (now_ns, mut completions) = (now_us * 1000, Vec::new());
        while self.updated_ns <= now_ns {
            let end_ns = self.find_next_completion_ns(core_count).filter(|end_ns| *end_ns <= now_ns);
            let elapsed_ns = end_ns.unwrap_or(now_ns) - self.updated_ns;
            let work_ns = elapsed_ns * core_count / self.count_busy_threads().max(core_count);
            self.updated_ns += elapsed_ns;
            for thread in self.threads.iter_mut().filter(|thread| thread.is_busy()) {
                thread.remaining_ns = thread.remaining_ns.saturating_sub(work_ns);
                if thread.remaining_ns == 0 {
                    completions.extend(thread.complete_job(now_us));
                }
            }
            if end_ns.is_none() {
                break;
            }
        }
        completions
    }

    /// Returns the time of a timer that must be scheduled for the next completion.
    pub fn update_timer(&mut self, core_count: u64) -> Option<u64> {
        let due_us = self.find_next_completion_ns(core_count)?.div_ceil(1000);
        self.timer_us.is_none_or(|timer_us| due_us < timer_us).then(|| *self.timer_us.insert(due_us))
    }

    fn count_busy_threads(&self) -> u64 {
        self.threads.iter().filter(|thread| thread.is_busy()).count() as u64
    }

    fn find_next_completion_ns(&self, core_count: u64) -> Option<u64> {
        let work_ns = self.threads.iter().filter(|it| it.is_busy()).map(|it| it.remaining_ns).min()?;
        Some(self.updated_ns + (work_ns * self.count_busy_threads().max(core_count)).div_ceil(core_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each job is a thread, a queue, a cost and the delay of its event, both in microseconds. Returns the time of
    /// each job's event.
    fn run_jobs(mut processor: Processor, core_count: u64, jobs: &[(Thread, Queue, u64, u64)]) -> Vec<u64> {
        for (index, &(thread, queue, cost_us, delay_us)) in jobs.iter().enumerate() {
            let job = Job { cost_ns: cost_us * 1000, completion: Some((delay_us, Event::Start(index))) };
            processor.push_job(thread, queue, job);
        }
        let mut times_us = vec![0; jobs.len()];
        while let Some(now_us) = processor.update_timer(core_count) {
            for (time_us, event) in processor.run_until(now_us, core_count) {
                let Event::Start(index) = event else { panic!("no job has the event {event:?}") };
                times_us[index] = time_us;
            }
        }
        times_us
    }

    #[test]
    fn busy_threads_share_the_cores() {
        let jobs = [(Thread::Executor, Queue::Local, 1000, 0), (Thread::Control, Queue::From(0), 10, 0)];
        assert_eq!(run_jobs(Processor::default(), 1, &jobs), [1010, 20]);
        assert_eq!(run_jobs(Processor::default(), 2, &jobs), [1000, 10]);
    }

    #[test]
    fn thread_serves_its_queues_in_round_robin_order() {
        let jobs = [0, 0, 0, 1].map(|source| (Thread::Clients, Queue::From(source), 100, 0));
        assert_eq!(run_jobs(Processor::default(), 4, &jobs), [100, 300, 400, 200]);
    }

    #[test]
    fn frames_of_one_connection_stay_in_order() {
        let jobs = [500, 0].map(|delay_us| (Thread::Bulk, Queue::To(0), 100, delay_us));
        assert_eq!(run_jobs(Processor::default(), 1, &jobs), [600, 600]);
    }

    #[test]
    fn pause_and_overhead_delay_later_jobs() {
        let mut processor = Processor::default();
        processor.pause_until(1000);
        processor.add_overhead(Thread::Bulk, 50_000);
        assert_eq!(run_jobs(processor, 1, &[(Thread::Bulk, Queue::From(0), 100, 0)]), [1150]);
    }
}
