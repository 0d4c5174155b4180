"""What each allocation is charged, the budgets of accounts, and the fair-share order of the queue."""
