# A command that appends what it sees to DIRECTORY/NODE: its start, heartbeats, SIGTERM and its end.
# Usage: perl recorder.pl DIRECTORY OWNER LABEL DURATION_S BEHAVIOR OUTPUT_BYTES [REQUIRED_PATH]
#
# It shares no code and no method with the gate's probe, which uses file locks.
# Its times are those of CLOCK_BOOTTIME, which no step of the wall clock moves.
use Time::HiRes qw(clock_gettime sleep);
sub read_clock_s { clock_gettime(7) }
my ($directory, $owner, $label, $duration_s, $behavior, $output_bytes, $required_path) = @ARGV;
my ($node, $epoch) = @ENV{"NODELEASE_NODE", "NODELEASE_EPOCH"};
my ($task_id, $attempt) = ($ENV{NODELEASE_TASK_ID} // 0, $ENV{NODELEASE_ATTEMPT} // 0);
my ($HEARTBEAT_INTERVAL_S, $HEAVY_BYTES, $start_time) = (0.03, 200 * 2**20, read_clock_s());
open my $file, ">>", "$directory/$node" or die "cannot open $directory/$node: $!";

# SIGKILL can cut a write short, so a line starts with its newline and ends with a marker.
sub write_line {
    syswrite $file, sprintf "\n%s %.6f %.6f %s %s %d %d %d ;",
        $_[0], $_[1] // read_clock_s(), $start_time, $owner, $label, $epoch, $task_id, $attempt;
}

sub read_fields { open my $input, "<", $_[0] or die "cannot open $_[0]: $!"; split " ", <$input> }

$SIG{TERM} = sub { write_line("signal"); exit 0 unless $behavior eq "ignores_sigterm" };
write_line("start");
# The kernel's creation time of this process, in ticks of 10 ms. It excludes the time to load Perl.
write_line("spawn", (read_fields("/proc/self/stat"))[21] / 100) unless $task_id;
write_line("wrong_owner") if $ENV{NODELEASE_OWNER} ne $owner;
if ($required_path && !-e $required_path) { write_line($_) for "errno_" . ($! + 0), "missing_input" }
if ($behavior =~ /^leaves_/ && !(fork // die "fork: $!")) {
    setpgrp;
    $SIG{TERM} = "IGNORE";
    exit 0 if fork // die "fork: $!";
    while (1) {
        write_line("alive");
        sleep $HEARTBEAT_INTERVAL_S;
        exit 0 if $behavior eq "leaves_forking_daemon" && fork;  # Its pid changes with each heartbeat.
    }
}
($duration_s, $behavior) = (0.3, "fails") if $behavior eq "rank_1_fails_at_once" && $ENV{NODELEASE_RANK} == 1;
my $memory = $behavior eq "heavy" ? "x" x $HEAVY_BYTES : "";
while ((my $now_s = read_clock_s()) < $start_time + $duration_s) {
    sleep $HEARTBEAT_INTERVAL_S unless $memory;
    1 while $memory && read_clock_s() < $now_s + $HEARTBEAT_INTERVAL_S;
    write_line("alive");
}
my $identity = "$label $task_id $attempt\n";
if (my $result_directory = $ENV{NODELEASE_RESULT_DIRECTORY}) {
    open my $result, ">", "$result_directory/identity" or die "cannot write to $result_directory: $!";
    syswrite $result, $identity;
}
syswrite STDOUT, $identity . join "", map { chr 33 + rand 90 } 1 .. $output_bytes;
my $is_failure = $behavior eq "fails" || $behavior eq "flaky" && rand() < 0.5;
write_line($is_failure ? "failure" : "success");
exit($is_failure ? 3 : 0);
