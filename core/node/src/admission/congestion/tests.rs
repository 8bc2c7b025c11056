use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Default)]
struct Rig {
    control: CongestionControl,
    queueing: Queueing,
    now: Instant,
    tickets: u64,
}

impl Rig {
    /// It has served ten requests a second for ten seconds.
    fn calm() -> Rig {
        let mut rig = Rig::default();
        rig.serve(100, ms(100));
        rig
    }

    /// Its window has the least size, and is full.
    fn congested() -> Rig {
        let mut rig = Rig::calm();
        rig.queueing.delay_ms = 100;
        rig.serve(20, ms(1));
        assert!((0..MIN_SIZE as usize).all(|_| rig.offer(read())) && rig.control.has_window());
        rig
    }

    fn pass(&mut self, time: Duration) {
        self.now = self.now + time;
        (self.queueing.is_current, self.queueing.samples) = (true, self.now.0 / 1_000_000);
        self.control.advance(self.queueing, 0, self.now);
    }

    /// Says whether the request has started.
    fn offer(&mut self, request: Request) -> bool {
        self.tickets += 1;
        let started = self.control.admit(Ticket(self.tickets), request, self.now);
        started.inspect(|_| self.control.note_start(Ticket(self.tickets), self.now)).is_some()
    }

    fn serve(&mut self, count: usize, gap: Duration) {
        for _ in 0..count {
            assert!(self.offer(read()));
            self.control.note_answer(Ticket(self.tickets));
            self.pass(gap);
        }
    }

    /// How many of those that wait are started, and how many refused.
    fn verdicts(&mut self) -> (usize, usize) {
        let (mut started, mut refused) = (0, 0);
        while let Some(verdict) = self.control.next_verdict(self.now) {
            if let Verdict::Start(ticket, _) = verdict {
                self.control.note_start(ticket, self.now);
                started += 1;
            } else {
                refused += 1;
            }
        }
        (started, refused)
    }
}

fn read() -> Request {
    Request::Read(Default::default())
}

#[test]
fn a_window_needs_both_a_surge_and_a_delay_unless_the_whole_cluster_is_very_late() {
    let opens = |gap, delay_ms, lateness_ms, utilization| {
        let mut rig = Rig::calm();
        (rig.queueing.delay_ms, rig.queueing.lateness_ms) = (delay_ms, lateness_ms);
        rig.control.utilization = utilization;
        rig.serve(100, ms(gap));
        rig.control.has_window()
    };
    assert!(opens(1, 100, 0, 0.0) && opens(100, 250, 250, 0.0));
    assert!(!opens(1, 20, 20, 0.0) && !opens(100, 100, 100, 0.0));
    assert!(!opens(1, 100, 100, 0.8), "a busy worker's own turns are taken for a full network");
}

#[test]
fn a_request_waits_for_a_second_or_until_it_has_used_two() {
    let mut rig = Rig::congested();
    let begun = Instant(rig.now.0 - 1_700_000_000);
    assert!(!rig.offer(read()) && rig.offer(Request::Outages));
    assert!(!rig.offer(Request::Continuation {
        begun,
        is_pipelined: false,
        is_low_priority: false,
        request: read().into()
    }));
    rig.pass(ms(350));
    assert_eq!(rig.verdicts(), (0, 1));
    rig.pass(ms(700));
    assert_eq!(rig.verdicts(), (0, 1));
}

#[test]
fn a_request_that_is_never_answered_gives_up_its_place() {
    let mut rig = Rig::congested();
    rig.pass(ms(900));
    assert!(!rig.offer(read()));
    rig.pass(ms(100));
    assert_eq!(rig.verdicts(), (1, 0));
}

#[test]
fn a_window_grows_quickly_once_the_delay_has_gone_and_then_ends() {
    let mut rig = Rig::congested();
    assert!((0..1000).all(|_| !rig.offer(read())) && rig.control.refuses(false));
    rig.queueing.delay_ms = 0;
    rig.pass(QUIET);
    (0..10).for_each(|_| rig.pass(ms(30)));
    assert_eq!(rig.verdicts(), (1000, 0));
    rig.pass(LINGER);
    assert!(!rig.control.has_window());
}

#[test]
fn a_request_whose_rights_are_revoked_never_starts() {
    let mut rig = Rig::congested();
    rig.pass(ms(900));
    assert!(!rig.offer(read()) && !rig.offer(read()));
    let last = Ticket(rig.tickets);
    assert_eq!(rig.control.withdraw(|it| it == last), [last]);
    rig.pass(ms(100));
    assert_eq!((rig.verdicts(), rig.control.waiting()), ((1, 0), 0));
}
