/* An ordinary MPI program. Each rank prints "world RANK SIZE LOCAL_SIZE SUM" once it has reached all others.
 * Usage: world [crash|abort|return|wait]. With an argument, rank 1 does that, and the others wait for it. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char sent[1 << 20], received[1 << 20];

int main(int argc, char **argv) {
    int rank, size, local_size, sum;
    MPI_Comm node;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_size(node, &local_size);
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    memset(sent, rank, sizeof sent);
    for (int distance = 1; distance < size; distance++) {
        int source = (rank + size - distance) % size, length = distance == 1 ? sizeof sent : 1;
        MPI_Sendrecv(sent, length, MPI_CHAR, (rank + distance) % size, 0, received, length, MPI_CHAR, source, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (received[length - 1] != (char)source) return 9;
    }
    printf("world %d %d %d %d\n", rank, size, local_size, sum);
    fflush(stdout);
    if (argc > 1) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1 && !strcmp(argv[1], "crash")) raise(SIGKILL);
        if (rank == 1 && !strcmp(argv[1], "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
        if (rank == 1 && !strcmp(argv[1], "return")) return 0;
        for (;;) pause();
    }
    /* MPICH 4.0 on UCX over TCP often hangs in MPI_Finalize, under mpirun too. This pause makes that rare. */
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(200000);
    return MPI_Finalize();
}
