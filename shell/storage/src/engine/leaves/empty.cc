// Makes compaction drop the leaves that have lost their last field. A merge cannot delete its own row.

#include "rocksdb/compaction_filter.h"
#include "rocksdb/options.h"

namespace {

using namespace rocksdb;

struct DropEmpty : CompactionFilter {
  const char* Name() const override { return "TallyportDropEmpty"; }

  bool Filter(int, const Slice&, const Slice& value, std::string*, bool*) const override {
    return value.empty();
  }

  // A value in a blob file is never empty, so it need not be read.
  Decision FilterBlobByKey(int, const Slice&, std::string*, std::string*) const override {
    return Decision::kKeep;
  }
};

}  // namespace

// The options of RocksDB's C interface hold nothing but these.
extern "C" void tallyport_drop_empty_values(Options* options) {
  static const DropEmpty* const filter = new DropEmpty;
  options->compaction_filter = filter;
}
