// The file system that RocksDB is given. It differs from the usual one in four ways.
//
// - It takes a spent quota for a full disk. RocksDB resumes after ENOSPC, but stops for good after
//   EDQUOT. A failed sync is left as it is.
// - A thread may ask to read only what the kernel's page cache holds. See page_cache.rs.
// - Only so many blob files are open at once, however many RocksDB believes to be.
// - Writes are counted, and those of compactions may be paced. See debt.rs.

#ifdef __linux__
#include <sched.h>
#include <sys/prctl.h>
#endif
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>
#include <map>
#include <mutex>
#include <utility>

#include "db/blob/blob_contents.h"
#include "env/io_posix.h"
#include "rocksdb/advanced_cache.h"
#include "rocksdb/file_system.h"
#include "rocksdb/options.h"
#include "rocksdb/table.h"

namespace {

using namespace rocksdb;

// A status keeps only the words of its errno, which come last.
IOStatus translate(IOStatus status) {
  if (!status.IsIOError() || !status.ToString().ends_with(std::strerror(EDQUOT))) return status;
  IOStatus full = IOStatus::NoSpace(status.getState());
  full.SetRetryable(true);
  return full;
}

std::atomic<uint64_t> written_bytes;
std::atomic<uint32_t> pause_per_mib;

// RocksDB gives only a compaction's writes a low priority, and raises that while writes are stalled.
void note_write(Env::IOPriority priority, size_t bytes) {
  written_bytes += bytes;
  if (priority != Env::IO_LOW) return;
  if (uint64_t pause = (uint64_t{pause_per_mib} * bytes) >> 20) usleep(pause);
}

struct File : FSWritableFileOwnerWrapper {
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const Slice& data, const IOOptions& io, IODebugContext* debug) override {
    note_write(io.rate_limiter_priority, data.size());
    return translate(target()->Append(data, io, debug));
  }

  IOStatus Append(const Slice& data, const IOOptions& io, const DataVerificationInfo& checksum,
                  IODebugContext* debug) override {
    note_write(io.rate_limiter_priority, data.size());
    return translate(target()->Append(data, io, checksum, debug));
  }

  IOStatus Close(const IOOptions& io, IODebugContext* debug) override {
    return translate(target()->Close(io, debug));
  }
};

thread_local bool must_not_wait = false;
thread_local bool has_met_blob = false;

// A longer read would take too much of a worker's turn.
constexpr size_t MOST_BYTES_AT_ONCE = 64 << 10;

IOStatus would_wait() { return IOStatus::Busy(); }

#ifdef __linux__
// The C library has no name for this system call.
constexpr long CACHESTAT = 451;

// A service manager's filter may end a process for a call that it does not know. So a child tries the call
// first, and leaves no core file. It shares the table of files, so that it keeps no lock alive.
bool survives_cachestat() {
  alignas(16) static char stack[64 << 10];
  auto attempt = [](void*) {
    prctl(PR_SET_DUMPABLE, 0);
    syscall(CACHESTAT, -1, nullptr, nullptr, 0);
    return 0;
  };
  int status;
  pid_t child = clone(attempt, stack + sizeof stack, CLONE_FILES, nullptr);
  return child > 0 && TEMP_FAILURE_RETRY(waitpid(child, &status, __WALL)) == child && status == 0;
}

// It is set before the first file is opened.
bool may_call_cachestat = false;
#endif

// Returns whether the page cache had all of these bytes.
bool read_cached([[maybe_unused]] int file, [[maybe_unused]] uint64_t offset,
                 [[maybe_unused]] iovec into) {
#ifdef __linux__
  // Even a read that does not wait starts to fetch what is missing, and that can wait for the device's
  // queue. So `cachestat` is asked first.
  static const uint64_t page = getpagesize();
  uint64_t range[2] = {offset, into.iov_len}, counts[5];
  uint64_t pages = (offset + into.iov_len - 1) / page - offset / page + 1;
  bool is_counted = may_call_cachestat && syscall(CACHESTAT, file, range, counts, 0) == 0;
  if (is_counted && counts[0] < pages) return false;
  return preadv2(file, &into, 1, offset, RWF_NOWAIT) == static_cast<ssize_t>(into.iov_len);
#else
  return false;
#endif
}

// RocksDB shows a file's descriptor only to the classes that extend its own.
struct Descriptor : PosixRandomAccessFile {
  static int of(FSRandomAccessFile* file) {
    return static_cast<PosixRandomAccessFile*>(file)->*&Descriptor::fd_;
  }
};

struct StoredFile : FSRandomAccessFileOwnerWrapper {
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& io, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    if (!must_not_wait) return target()->Read(offset, size, io, result, scratch, debug);
    bool is_read = size <= MOST_BYTES_AT_ONCE &&
                   read_cached(Descriptor::of(target()), offset, {scratch, size});
    *result = Slice(scratch, is_read ? size : 0);
    return is_read ? IOStatus::OK() : would_wait();
  }

  IOStatus Prefetch(uint64_t offset, size_t size, const IOOptions& io,
                    IODebugContext* debug) override {
    return must_not_wait ? IOStatus::OK() : target()->Prefetch(offset, size, io, debug);
  }
};

// RocksDB never closes a blob file that it has read, and each flush makes one of outcomes that may be kept
// for years. So the one that was opened longest ago is closed, and is opened again if it is wanted.
class BlobFile : public FSRandomAccessFile {
  using Open = std::shared_ptr<FSRandomAccessFile>;
  static constexpr size_t MOST_OPEN = 256;

  // Files are closed outside the lock, since that may free their space.
  struct OpenFiles {
    std::mutex lock;
    std::map<uint64_t, Open> by_age;
    uint64_t opened;
  };
  static inline OpenFiles& files = *new OpenFiles();

  const std::string name;
  const FileOptions options;
  mutable uint64_t number = 0;

 public:
  BlobFile(const std::string& name, const FileOptions& options) : name(name), options(options) {}

  ~BlobFile() override {
    std::unique_lock held(files.lock);
    auto closed = files.by_age.extract(number);
    held.unlock();
  }

  IOStatus open(Open* file, IODebugContext* debug) const {
    std::unique_lock held(files.lock);
    if (auto found = files.by_age.find(number); found != files.by_age.end()) {
      *file = found->second;
      return IOStatus::OK();
    }
    held.unlock();
    std::unique_ptr<FSRandomAccessFile> opened;
    IOStatus status = FileSystem::Default()->NewRandomAccessFile(name, options, &opened, debug);
    if (!status.ok()) return status;
    *file = std::move(opened);
    held.lock();
    // Another thread may have opened it meanwhile.
    auto closed = files.by_age.extract(number);
    if (files.by_age.size() >= MOST_OPEN) closed = files.by_age.extract(files.by_age.begin());
    files.by_age.emplace(number = ++files.opened, *file);
    held.unlock();
    return status;
  }

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& io, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    Open file;
    IOStatus status = must_not_wait ? would_wait() : open(&file, debug);
    return status.ok() ? file->Read(offset, size, io, result, scratch, debug) : status;
  }

  IOStatus Prefetch(uint64_t offset, size_t size, const IOOptions& io,
                    IODebugContext* debug) override {
    Open file;
    IOStatus status = must_not_wait ? would_wait() : open(&file, debug);
    return status.ok() ? file->Prefetch(offset, size, io, debug) : status;
  }
};

struct Files : FileSystemWrapper {
  Files() : FileSystemWrapper(FileSystem::Default()) {
#ifdef __linux__
    may_call_cachestat = survives_cachestat();
#endif
  }

  const char* Name() const override { return "TallyportFiles"; }

  IOStatus NewWritableFile(const std::string& name, const FileOptions& options,
                           std::unique_ptr<FSWritableFile>* file, IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(name, options, file, debug);
    if (status.ok()) *file = std::make_unique<File>(std::move(*file));
    return translate(status);
  }

  // No option asks for mapped or direct reads, so the file is always of the plain kind.
  IOStatus NewRandomAccessFile(const std::string& name, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file,
                               IODebugContext* debug) override {
    if (must_not_wait) return would_wait();
    if (name.ends_with(".blob")) {
      auto blobs = std::make_unique<BlobFile>(name, options);
      std::shared_ptr<FSRandomAccessFile> opened;
      IOStatus status = blobs->open(&opened, debug);
      if (status.ok()) *file = std::move(blobs);
      return status;
    }
    IOStatus status = target()->NewRandomAccessFile(name, options, file, debug);
    if (status.ok()) *file = std::make_unique<StoredFile>(std::move(*file));
    return status;
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& io,
                      IODebugContext* debug) override {
    return translate(target()->RenameFile(from, to, io, debug));
  }
};

// RocksDB opens a blob file at its first read, under a lock that another thread may hold while it waits for
// the device. So a thread that must not wait is given an empty value for any that is not cached, and is
// told afterwards that its answer is void.
struct BlobCache : CacheWrapper {
  using CacheWrapper::CacheWrapper;

  const char* Name() const override { return "TallyportBlobs"; }

  Handle* Lookup(const Slice& key, const CacheItemHelper* helper, CreateContext* context,
                 Priority priority, Statistics* statistics) override {
    Handle* found = target_->Lookup(key, helper, context, priority, statistics);
    if (found || !must_not_wait) return found;
    static BlobContents empty(CacheAllocationPtr(), 0);
    has_met_blob = true;
    return target_->CreateStandalone(key, &empty, &kNoopCacheItemHelper, 0, true);
  }
};

// Keeps a family's indexes and filters, and none of its rows. Leaders cache those that are in use, and the
// kernel has the rest.
struct IndexCache : CacheWrapper {
  using CacheWrapper::CacheWrapper;

  const char* Name() const override { return "TallyportIndexes"; }

  static bool has_rows(const CacheItemHelper* helper) {
    return helper && helper->role == CacheEntryRole::kDataBlock;
  }

  Handle* Lookup(const Slice& key, const CacheItemHelper* helper, CreateContext* context,
                 Priority priority, Statistics* statistics) override {
    return has_rows(helper) ? nullptr : target_->Lookup(key, helper, context, priority, statistics);
  }

  Status Insert(const Slice& key, ObjectPtr block, const CacheItemHelper* helper, size_t charge,
                Handle** handle, Priority priority, const Slice& compressed,
                CompressionType compression) override {
    if (!handle || !has_rows(helper)) {
      return target_->Insert(key, block, helper, charge, handle, priority, compressed, compression);
    }
    *handle = target_->CreateStandalone(key, block, helper, 0, true);
    return Status::OK();
  }
};

}  // namespace

// Returns whether the thread's reads since the last call are void.
extern "C" bool tallyport_forbid_waiting(bool is_forbidden) {
  must_not_wait = is_forbidden;
  return std::exchange(has_met_blob, false);
}

extern "C" uint64_t tallyport_written_bytes() { return written_bytes; }

extern "C" void tallyport_pace_compactions(uint32_t micros_per_mib) { pause_per_mib = micros_per_mib; }

extern "C" void tallyport_guard_blobs(Options* options) {
  options->blob_cache = std::make_shared<BlobCache>(options->blob_cache);
}

extern "C" void tallyport_cache_no_rows(Options* options) {
  auto& cache = options->table_factory->GetOptions<BlockBasedTableOptions>()->block_cache;
  cache = std::make_shared<IndexCache>(cache);
}

// The options of RocksDB's C interface hold nothing but these.
extern "C" void tallyport_use_own_files(Options* options) {
  // It shares the default environment's threads, and like that one it is never freed.
  static Env* const env = NewCompositeEnv(std::make_shared<Files>()).release();
  options->env = env;
}
