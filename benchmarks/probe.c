/* The light probe of src/nodelease/verify/probe.pl as a static program, which costs a tenth as much to start
 * and to kill. It writes the same evidence. Usage: probe EVIDENCE_DIRECTORY OWNER VARIANT DURATION_S */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const char *directory, *owner, *variant, *node, *epoch, *task_id, *attempt;

static double read_clock_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static const char *get_variable(const char *name, const char *default_value) {
    return getenv(name) ? getenv(name) : default_value;
}

/* `format` gives the path below the evidence directory. Descendants inherit the descriptor and its lock. */
static int open_file(int flags, const char *format, ...) {
    char path[PATH_MAX];
    va_list arguments;
    va_start(arguments, format);
    int length = snprintf(path, sizeof path, "%s/", directory);
    vsnprintf(path + length, sizeof path - length, format, arguments);
    va_end(arguments);
    int descriptor = open(path, flags, 0666);
    if (descriptor < 0) err(70, "cannot open %s", path);
    return descriptor;
}

static void write_record(const char *kind, const char *detail) {
    char line[1024];
    int descriptor = open_file(O_WRONLY | O_APPEND, "records.jsonl");
    int length = snprintf(line, sizeof line, "[\"%s\",%.6f,\"%s\",\"%s\",%s,%s,%s,\"%s\"]\n", kind,
                          read_clock_s(), node, owner, epoch, task_id, attempt, detail);
    if (write(descriptor, line, length) != length) err(70, "cannot write a record");
    close(descriptor);
}

static void handle_sigterm(int signal_number) {
    write_record("signal", "");
    if (!strcmp(variant, "exits_on_sigterm")) _exit(0);
}

/* The ownership lock is held before `current` is read, and `current` is written before the previous lock is
 * tested, so of two concurrent owners at least one detects the other. */
static void lock_ownership(void) {
    char ownership[256], previous[256] = "";
    snprintf(ownership, sizeof ownership, "%s@%s", owner, epoch);
    int ownership_lock = open_file(O_WRONLY | O_CREAT, "nodes/%s/%s", node, ownership);
    int mutex = open_file(O_RDONLY, "nodes/%s", node);
    while (flock(ownership_lock, LOCK_SH)) {} /* A signal handler interrupts the call. */
    while (flock(mutex, LOCK_EX)) {}
    int current = open_file(O_RDWR, "nodes/%s/current", node);
    if (pread(current, previous, sizeof previous - 1, 0) < 0) err(70, "cannot read the current ownership");
    previous[strcspn(previous, "\n")] = '\0';
    if (strcmp(previous, ownership)) {
        dprintf(current, "%s\n", ownership);
        if (*previous) {
            int previous_lock = open_file(O_RDONLY, "nodes/%s/%s", node, previous);
            if (flock(previous_lock, LOCK_EX | LOCK_NB)) write_record("overlap", previous);
            close(previous_lock);
        }
    }
    close(current);
    close(mutex);
}

static void start_daemon(double duration_s) {
    pid_t pid = fork();
    if (pid < 0) err(70, "fork");
    if (!pid) {
        signal(SIGTERM, SIG_IGN);
        signal(SIGHUP, SIG_IGN);
        if (daemon(1, 0)) err(70, "daemon");
        _exit(sleep(duration_s + 600));
    }
    wait(NULL);
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "usage: probe EVIDENCE_DIRECTORY OWNER VARIANT DURATION_S");
    directory = argv[1], owner = argv[2], variant = argv[3];
    node = get_variable("NODELEASE_NODE", ""), epoch = get_variable("NODELEASE_EPOCH", "");
    task_id = get_variable("NODELEASE_TASK_ID", "-1"), attempt = get_variable("NODELEASE_ATTEMPT", "1");
    umask(0);
    write_record("start", get_variable("NODELEASE_OWNER", ""));
    if (strstr(variant, "sigterm")) signal(SIGTERM, handle_sigterm);
    lock_ownership();
    if (*task_id != '-' && flock(open_file(O_WRONLY | O_CREAT, "tasks/%s.%s", owner, task_id), LOCK_EX | LOCK_NB))
        write_record("concurrent_attempt", "");
    if (!strcmp(variant, "leaves_daemon")) start_daemon(atof(argv[4]));

    char finished_path[PATH_MAX];
    snprintf(finished_path, sizeof finished_path, "%s/finished", directory);
    struct pollfd wakeup = {.fd = open_file(O_RDWR, "wakeup"), .events = POLLIN};
    double end_s = read_clock_s() + atof(argv[4]), remaining_s;
    while (access(finished_path, F_OK) && (remaining_s = end_s - read_clock_s()) > 0)
        poll(&wakeup, 1, 1 + 1000 * remaining_s);
    int has_failed = !strcmp(variant, "fails");
    dprintf(STDOUT_FILENO, "result %s %s %s\n", owner, task_id, attempt);
    signal(SIGTERM, SIG_DFL); /* The exit code then shows a signal that comes after the end record. */
    write_record("end", has_failed ? "3" : "0");
    return has_failed ? 3 : 0;
}
