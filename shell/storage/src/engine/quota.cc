// Makes RocksDB take a spent quota for a full disk. It resumes after ENOSPC, but stops for good after
// EDQUOT, and only a file system of our own can tell it otherwise. A failed sync is left as it is.

#include <cerrno>
#include <cstring>

#include "rocksdb/file_system.h"
#include "rocksdb/options.h"

namespace {

using namespace rocksdb;

// A status keeps only the words of its errno, which come last.
IOStatus translate(IOStatus status) {
  if (!status.IsIOError() || !status.ToString().ends_with(std::strerror(EDQUOT))) return status;
  IOStatus full = IOStatus::NoSpace(status.getState());
  full.SetRetryable(true);
  return full;
}

struct File : FSWritableFileOwnerWrapper {
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const Slice& data, const IOOptions& io, IODebugContext* debug) override {
    return translate(target()->Append(data, io, debug));
  }

  IOStatus Append(const Slice& data, const IOOptions& io, const DataVerificationInfo& checksum,
                  IODebugContext* debug) override {
    return translate(target()->Append(data, io, checksum, debug));
  }

  IOStatus Close(const IOOptions& io, IODebugContext* debug) override {
    return translate(target()->Close(io, debug));
  }
};

struct Files : FileSystemWrapper {
  Files() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "TallyportFiles"; }

  IOStatus NewWritableFile(const std::string& name, const FileOptions& options,
                           std::unique_ptr<FSWritableFile>* file, IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(name, options, file, debug);
    if (status.ok()) *file = std::make_unique<File>(std::move(*file));
    return translate(status);
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& io,
                      IODebugContext* debug) override {
    return translate(target()->RenameFile(from, to, io, debug));
  }
};

}  // namespace

// The options of RocksDB's C interface hold nothing but these.
extern "C" void tallyport_take_quota_for_full_disk(Options* options) {
  // It shares the default environment's threads, and like that one it is never freed.
  static Env* const env = NewCompositeEnv(std::make_shared<Files>()).release();
  options->env = env;
}
