# A task or an urgent command that leaves evidence of where, when and for whom it ran.
# Usage: bash probe.sh EVIDENCE_DIRECTORY OWNER VARIANT DURATION_S
#
# OWNER comes from the submitter, so a system that mislabels a process cannot hide it. The probe waits in
# a builtin, so it is one process. evidence.py describes the files.
directory=$1 owner=$2 variant=$3 duration_s=$4
read -r started_at_s _ </proc/uptime
node_directory=$directory/nodes/$NODELEASE_NODE
ownership=$owner@$NODELEASE_EPOCH
task_id=${NODELEASE_TASK_ID:--1}
export PATH=/usr/bin:/bin:$PATH LC_ALL=C
umask 0

write_record() { # KIND [DETAIL] [TIME_S]
    local time_s=$3
    [[ $time_s ]] || read -r time_s _ </proc/uptime
    printf '["%s",%s,"%s","%s",%s,%s,%s,"%s"]\n' "$1" "$time_s" "$NODELEASE_NODE" "$owner" \
        "$NODELEASE_EPOCH" "$task_id" "${NODELEASE_ATTEMPT:-1}" "$2" >>"$directory/records.jsonl"
}

# Status 75 is a conflict. After any other failure, such as a signal, the probe can prove nothing.
acquire_lock() {
    flock --conflict-exit-code 75 "$@"
    local status=$?
    ((status == 0 || status == 75)) || exit 70
    return $status
}

write_record start "$NODELEASE_OWNER" "$started_at_s"
case $variant in
ignores_sigterm) trap 'write_record signal' TERM ;;
exits_on_sigterm) trap 'write_record signal; exit 0' TERM ;;
esac

# Descendants inherit both locks. The ownership lock is held before `current` is read, and `current` is
# written before the previous lock is tested, so of two concurrent owners at least one detects the other.
exec 7>>"$node_directory/$ownership"
acquire_lock --shared 7
read -r previous <"$node_directory/current"
if [[ $previous != "$ownership" ]]; then
    exec 6<"$node_directory"
    acquire_lock 6
    read -r previous <"$node_directory/current"
    if [[ $previous != "$ownership" ]]; then
        printf '%s\n' "$ownership" 1<>"$node_directory/current"
        if [[ $previous ]]; then
            acquire_lock --nonblock 5 5<"$node_directory/$previous" || write_record overlap "$previous"
        fi
    fi
    exec 6<&-
fi
if ((task_id >= 0)); then
    exec 8>>"$directory/tasks/$owner.$task_id"
    acquire_lock --nonblock 8 || write_record concurrent_attempt
fi

if [[ $variant == leaves_daemon ]]; then
    (trap '' TERM HUP && exec setsid --fork sleep $((${duration_s%.*} + 600)) </dev/null &>/dev/null)
fi

if [[ ! -e $directory/finished ]]; then
    read -r -t "$duration_s" _ <>"$directory/wakeup"
fi
exit_code=0
[[ $variant == fails ]] && exit_code=3
echo "result $owner $task_id ${NODELEASE_ATTEMPT:-1}"
write_record end $exit_code
exit $exit_code
