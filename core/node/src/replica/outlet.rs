//! How a group's routine messages go straight into frames, and its writes straight to the driver.

use tallyport_model::{Address, Endpoint, GroupId, disk::DiskRequest, records::RaftRef};
use tallyport_replication::Outlet;

use crate::{Effect, context::WorkerContext};

pub(super) struct GroupOutlet<'a>(pub GroupId, pub &'a mut WorkerContext);

impl Outlet for GroupOutlet<'_> {
    #[inline(never)]
    fn send(&mut self, message: &RaftRef) {
        let (node, endpoint) = (message.to.node(), Endpoint::Group(self.0));
        self.1.router.send_flat(endpoint, Address { node, endpoint }, message);
    }

    #[inline(always)]
    fn write(&mut self, request: DiskRequest) {
        let WorkerContext { metrics_sampler, router, .. } = self.1;
        metrics_sampler.note_disk_request(&request, router.now());
        router.emit(Effect::Disk(request));
    }
}
