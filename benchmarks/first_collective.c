/* The program of launch.py. Usage: first_collective ADDRESS PORT [wait].
 * Once every rank has the result of its first MPI_Allreduce, rank 0 sends the number of correct ranks there.
 * With `wait`, each rank first connects there, and starts the program again when that connection ends. */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int connect_to_benchmark(char **argv) {
    struct sockaddr_in address = {AF_INET, htons(atoi(argv[2])), {inet_addr(argv[1])}};
    int connection = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (connect(connection, (struct sockaddr *)&address, sizeof address)) exit(1);
    return connection;
}

int main(int argc, char **argv) {
    if (argc > 3) {
        char byte;
        if (read(connect_to_benchmark(argv), &byte, 1) != 0) return 1;
        argv[3] = NULL;
        return execv(argv[0], argv);
    }
    int rank, size, one = 1, sum, correct_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    int is_correct = sum == size;
    MPI_Reduce(&is_correct, &correct_count, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) dprintf(connect_to_benchmark(argv), "%d\n", correct_count);
    return MPI_Finalize();
}
