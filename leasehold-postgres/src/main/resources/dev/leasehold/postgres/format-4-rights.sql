PERFORM leasehold.adopt('{history_tables,records,feed_entries,feed_round,timer_queue,timer_floors}', '{history,timers}');
