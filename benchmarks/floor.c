/* The agents of floor.py: kill, reap and start, with no namespace, TLS, commit or log.
 *
 * Usage: floor NODE_COUNT SLOTS LARGE_NODE_COUNT RELEASE_THREAD_COUNT TASK... -- LARGE_TASK... -- COMMAND...
 * A large node runs one LARGE_TASK instead of SLOTS of TASK. Each line of standard input is one step:
 *   "prepare"  ends the commands, starts the tasks, and prints "ready".
 *   "measure"  prints the CLOCK_BOOTTIME of the first revocation, the last proof and the last exec. */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define SYS_PROCESS_MRELEASE 448

enum step { PREPARE, REVOKE, GRANT };

static int slots, large_node_count, release_thread_count;
static char **task_argv, **large_task_argv, **command_argv;
/* Of one agent. */
static int process_count, *pidfds;
static sem_t release_semaphore;

static double read_clock_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void set_variable(const char *name, long value) {
    char text[32];
    snprintf(text, sizeof text, "%ld", value);
    setenv(name, text, 1);
}

static void start_process(char **argv) {
    pid_t pid;
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, "/dev/null", O_WRONLY, 0);
    posix_spawn_file_actions_adddup2(&actions, 1, 2);
    int error = posix_spawn(&pid, argv[0], &actions, NULL, argv, environ);
    if (error) errx(1, "cannot start %s: %s", argv[0], strerror(error));
    posix_spawn_file_actions_destroy(&actions);
    if ((pidfds[process_count++] = syscall(SYS_pidfd_open, pid, 0)) < 0) err(1, "pidfd_open");
}

/* process_mrelease fails once the victim has dropped its memory, so each thread sends the signal itself. */
static void *release_memory(void *released_semaphore) {
    for (;;) {
        while (sem_wait(&release_semaphore)) {}
        int pidfd = pidfds[0];
        syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, NULL, 0);
        syscall(SYS_PROCESS_MRELEASE, pidfd, 0);
        sem_post(released_semaphore);
    }
    return NULL;
}

static void kill_processes(int thread_count, sem_t *released_semaphore) {
    for (int index = 0; index < thread_count; index++) sem_post(&release_semaphore);
    for (int index = 0; index < process_count && !thread_count; index++)
        syscall(SYS_pidfd_send_signal, pidfds[index], SIGKILL, NULL, 0);
    for (int index = 0; index < thread_count; index++) sem_wait(released_semaphore);
    for (; process_count; close(pidfds[--process_count])) wait(NULL);
}

static void run_agent(int node, struct sockaddr_in *address) {
    int connection = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), is_large = node < large_node_count;
    if (connect(connection, (struct sockaddr *)address, sizeof *address)) err(1, "connect");
    int thread_count = is_large ? release_thread_count : 0;
    sem_t released_semaphore;
    pthread_t thread;
    sem_init(&release_semaphore, 0, 0);
    sem_init(&released_semaphore, 0, 0);
    for (int index = 0; index < thread_count; index++)
        if (pthread_create(&thread, NULL, release_memory, &released_semaphore)) errx(1, "pthread_create");
    pidfds = calloc(slots, sizeof *pidfds);
    set_variable("NODELEASE_NODE", node);
    long epoch = 0, task_id = (long)node << 32;
    for (char step; read(connection, &step, 1) == 1; send(connection, &step, 1, MSG_NOSIGNAL)) {
        if (step == REVOKE) {
            kill_processes(thread_count, &released_semaphore);
        } else if (step == GRANT) {
            start_process(command_argv);
        } else {
            kill_processes(0, NULL);
            set_variable("NODELEASE_EPOCH", ++epoch);
            for (int index = 0; index < (is_large ? 1 : slots); index++) {
                set_variable("NODELEASE_TASK_ID", ++task_id);
                start_process(is_large ? large_task_argv : task_argv);
            }
            unsetenv("NODELEASE_TASK_ID");
            set_variable("NODELEASE_EPOCH", ++epoch);
        }
    }
    kill_processes(0, NULL);
    _exit(0);
}

/* Return the time at which the last agent has answered. */
static double broadcast_step(int *connections, int node_count, char step) {
    for (int node = 0; node < node_count; node++) send(connections[node], &step, 1, MSG_NOSIGNAL);
    for (int node = 0; node < node_count; node++)
        if (read(connections[node], &step, 1) != 1) errx(1, "the agent of node %d has failed", node);
    return read_clock_s();
}

/* End `argv` at its first "--", and return what follows. */
static char **split_arguments(char **argv) {
    while (*argv && strcmp(*argv, "--")) argv++;
    if (!*argv) errx(2, "expected three commands, separated by --");
    *argv = NULL;
    return argv + 1;
}

int main(int argc, char **argv) {
    if (argc < 6) errx(2, "run floor.py instead");
    int node_count = atoi(argv[1]), *connections = calloc(node_count, sizeof *connections);
    slots = atoi(argv[2]), large_node_count = atoi(argv[3]), release_thread_count = atoi(argv[4]);
    task_argv = argv + 5;
    large_task_argv = split_arguments(task_argv);
    command_argv = split_arguments(large_task_argv);

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (bind(listener, (struct sockaddr *)&address, length) || listen(listener, node_count)) err(1, "listen");
    getsockname(listener, (struct sockaddr *)&address, &length);
    for (int node = 0; node < node_count; node++) {
        pid_t pid = fork();
        if (pid < 0) err(1, "fork");
        if (!pid) {
            close(listener);
            signal(SIGINT, SIG_IGN); /* It kills its processes when its connection ends. */
            run_agent(node, &address);
        }
    }
    for (int node = 0; node < node_count; node++)
        if ((connections[node] = accept(listener, NULL, NULL)) < 0) err(1, "accept");

    for (char line[16]; fgets(line, sizeof line, stdin); fflush(stdout)) {
        if (!strcmp(line, "prepare\n")) {
            broadcast_step(connections, node_count, PREPARE);
            puts("ready");
        } else {
            double began_at_s = read_clock_s(), proven_at_s = broadcast_step(connections, node_count, REVOKE);
            printf("%.6f %.6f %.6f\n", began_at_s, proven_at_s, broadcast_step(connections, node_count, GRANT));
        }
    }
    for (int node = 0; node < node_count; node++) close(connections[node]);
    while (wait(NULL) > 0) {}
}
