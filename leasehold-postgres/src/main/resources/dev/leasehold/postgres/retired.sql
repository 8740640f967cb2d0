-- Shuts out the processes of earlier releases. One that runs finds its procedures gone, and one that starts
-- is refused by open_3, or by the format if it is from before 0.8.0.
DECLARE
  routine regprocedure;
BEGIN
  FOR routine IN
    SELECT oid FROM pg_proc WHERE pronamespace = 'leasehold'::regnamespace AND (proname IN (
      'open', 'commit', 'load', 'purge', 'enter', 'is_behind', 'unmarked', 'halt', 'lock_rows',
      'open_2', 'commit_2', 'load_2', 'purge_2', 'enter_2', 'describe', 'scan', 'read_old', 'forget_calls',
      'halt_if_behind', 'await_predecessor', 'succeed', 'survey', 'survey_2', 'followers', 'senders', 'leave',
      'place', 'is_loopback', 'continuity', 'own_continuity', 'note_unmarked_use', 'is_used_elsewhere',
      'serve_coordinator', 'hides_headers', 'is_hidden', 'refuse_header', 'erase_receipts',
      'load_3', 'read_old_3', 'read_old_4', 'only_in', 'commit_3', 'purge_history', 'earlier_commits_end')
      OR proname = 'commit_4' AND 'name_commits' <> ALL (proargnames))
  LOOP
    EXECUTE format('DROP ROUTINE %s', routine);
  END LOOP;
  PERFORM set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.store SET format = 3 WHERE only_row AND format < 3;
END;
