# A task or an urgent command that leaves evidence of where, when and for whom it ran.
# Usage: perl probe.pl CLOCK_GETTIME_SYSCALL EVIDENCE_DIRECTORY OWNER VARIANT DURATION_S [MEMORY_MB]
#
# OWNER comes from the submitter, so a system that mislabels a process cannot hide it. evidence.py describes
# the files. The probe is one process and loads no module, because a storm starts thousands of them.
my ($clock_syscall, $directory, $owner, $variant, $duration_s, $memory_mb) = @ARGV;
my ($LOCK_SH, $LOCK_EX, $LOCK_NB, $CLOCK_BOOTTIME) = (1, 2, 4, 7);
my ($node, $epoch) = @ENV{"NODELEASE_NODE", "NODELEASE_EPOCH"};
my ($task_id, $attempt) = ($ENV{NODELEASE_TASK_ID} // -1, $ENV{NODELEASE_ATTEMPT} // 1);
my ($node_directory, $ownership) = ("$directory/nodes/$node", "$owner\@$epoch");
$^F = 255;    # Descendants inherit every descriptor, and with it both locks.
umask 0;

sub read_clock_s {
    syscall($clock_syscall + 0, $CLOCK_BOOTTIME, my $timespec = "\0" x 16) == 0 or die "clock_gettime: $!";
    my ($seconds, $nanoseconds) = unpack "l!2", $timespec;
    $seconds + $nanoseconds / 1e9;
}

sub open_file {
    open my $file, $_[0], $_[1] or die "cannot open $_[1]: $!";
    $file;
}

sub write_record {
    my ($kind, $detail) = @_;
    syswrite open_file(">>", "$node_directory/records"), sprintf qq{["%s",%.6f,"%s","%s",%s,%s,%s,"%s"]\n},
        $kind, read_clock_s(), $node, $owner, $epoch, $task_id, $attempt, $detail;
}

write_record("start", $ENV{NODELEASE_OWNER});
$SIG{TERM} = sub { write_record("signal") } if $variant eq "ignores_sigterm";
$SIG{TERM} = sub { write_record("signal"); exit 0 } if $variant eq "exits_on_sigterm";

# The ownership lock is held before `current` is read, and `current` is written before the previous lock
# is tested, so of two concurrent owners at least one detects the other.
my $ownership_lock = open_file(">>", "$node_directory/$ownership");
my $mutex = open_file("<", $node_directory);
1 until flock $ownership_lock, $LOCK_SH;    # A signal handler interrupts the call.
1 until flock $mutex, $LOCK_EX;
my $current = open_file("+<", "$node_directory/current");
chomp(my $previous = <$current>);
if ($previous ne $ownership) {
    sysseek $current, 0, 0;
    syswrite $current, "$ownership\n";
    write_record("overlap", $previous)
        if $previous && !flock open_file("<", "$node_directory/$previous"), $LOCK_EX | $LOCK_NB;
}
close $current;
close $mutex;
my $task_lock = $task_id >= 0 && open_file(">>", "$directory/tasks/$owner.$task_id");
write_record("concurrent_attempt") if $task_lock && !flock $task_lock, $LOCK_EX | $LOCK_NB;

if ($variant eq "leaves_daemon") {
    unless (fork // die "fork: $!") {
        @SIG{"TERM", "HUP"} = ("IGNORE") x 2;
        $ENV{PATH} = "/usr/bin:/bin:$ENV{PATH}";
        open STDOUT, ">", "/dev/null";
        open STDERR, ">", "/dev/null";
        exec "setsid", "--fork", "sleep", int($duration_s) + 600 or exit 70;
    }
    wait;
}

my ($end_s, $wakeup) = (read_clock_s() + $duration_s, open_file("+<", "$directory/wakeup"));
my $memory = "x";
if ($memory_mb && !-e "$directory/finished") {
    $memory x= $memory_mb << 20;
    write_record("loaded");
}
until (-e "$directory/finished" or (my $remaining_s = $end_s - read_clock_s()) <= 0) {
    if ($memory_mb) {
        syswrite STDERR, "x" x 4095 . "\n";
        my $print_at_s = read_clock_s() + 0.1;
        do { 1 for 1 .. 10000 } until read_clock_s() > $print_at_s;
        next;
    }
    vec(my $descriptors, fileno $wakeup, 1) = 1;
    select $descriptors, undef, undef, $remaining_s;
}
my $exit_code = $variant eq "fails" ? 3 : 0;
syswrite STDOUT, "result $owner $task_id $attempt\n";
$SIG{TERM} = "DEFAULT";    # The exit code then shows a signal that comes after the end record.
write_record("end", $exit_code);
exit $exit_code;
