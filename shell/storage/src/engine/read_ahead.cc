// The half of read_ahead.rs that RocksDB's C interface has no room for: a file system that shows each
// read of a blob file to the Rust half, and has the kernel fetch what that asks for.

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"
#include "rocksdb/options.h"

namespace {

using namespace rocksdb;

struct Scans;

struct Span {
  uint64_t start, end;
};

struct Hooks {
  Scans* (*open)();
  Span (*read)(const Scans*, Span);
  void (*close)(Scans*);
};

class BlobFile : public FSRandomAccessFileOwnerWrapper {
 public:
  BlobFile(std::unique_ptr<FSRandomAccessFile> file, Hooks hooks)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), hooks_(hooks), scans_(hooks.open(), hooks.close) {}

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    Span ahead = hooks_.read(scans_.get(), {offset, offset + length});
    if (ahead.start < ahead.end) {
      // This is only advice. A read that needs these bytes will meet any error for itself.
      target()->Prefetch(ahead.start, ahead.end - ahead.start, options, debug).PermitUncheckedError();
    }
    return target()->Read(offset, length, options, result, scratch, debug);
  }

 private:
  Hooks hooks_;
  std::unique_ptr<Scans, void (*)(Scans*)> scans_;
};

class Files : public FileSystemWrapper {
 public:
  explicit Files(Hooks hooks) : FileSystemWrapper(FileSystem::Default()), hooks_(hooks) {}

  const char* Name() const override { return "tallyport.read_ahead"; }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* debug) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (status.ok() && path.ends_with(".blob")) {
      *file = std::make_unique<BlobFile>(std::move(*file), hooks_);
    }
    return status;
  }

 private:
  Hooks hooks_;
};

}  // namespace

// The C interface's `rocksdb_options_t` holds one `Options` and nothing else.
extern "C" void tallyport_read_ahead(Options* options, Hooks hooks) {
  // It is never freed, since RocksDB's threads may outlive the process's destructors.
  static Env* env = NewCompositeEnv(std::make_shared<Files>(hooks)).release();
  options->env = env;
}
