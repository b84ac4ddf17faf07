//! Each scenario runs against a directory, and against an S3 server on loopback.

mod damage;
mod forgery;
mod formats;
mod links;
mod locations;
mod log;
mod node;
mod nodes;
mod reads;
mod s3_server;
mod snapshots;
mod storage;
mod writes;

use s3_server::S3Server;
use storage::TestStorage;

macro_rules! define_tests {
    ($($module:ident::$scenario:ident),* $(,)?) => {
        $(#[test]
        fn $scenario() {
            $module::$scenario(&TestStorage::create_directory());
        })*

        /// One test, because the server takes seconds to start.
        #[test]
        fn every_scenario_passes_on_s3() {
            let Some(mut server) = S3Server::start() else { return };
            $(eprintln!("scenario {}", stringify!($scenario));
            $module::$scenario(&server.create_storage(stringify!($scenario)));)*
            locations::check_s3_failures(&mut server);
        }
    };
}

define_tests!(
    reads::every_block_and_receipt_equals_the_source,
    reads::receipt_reads_one_frame_and_its_headers,
    reads::receipt_verifies_after_all_keys_have_changed,
    reads::heights_positions_and_ids_are_found_across_days,
    writes::writers_with_other_certificates_produce_the_same_ranges,
    writes::second_backup_writes_only_what_is_new,
    writes::tail_is_kept_unless_its_blocks_are_read_back,
    writes::earlier_blocks_can_be_archived_later,
    writes::large_blocks_end_an_object_early,
    damage::missing_object_is_a_gap_until_it_is_written_again,
    damage::truncated_or_changed_object_is_damaged_until_it_is_repaired,
    damage::intact_object_is_taken_beside_a_damaged_one,
    damage::another_cluster_is_refused,
    damage::another_log_of_the_same_keys_is_not_read_back,
    damage::emptied_location_confirms_no_block,
    damage::retired_keys_forge_no_receipt,
    forgery::false_id_index_fails_the_read_back,
    forgery::object_that_is_replaced_after_its_read_back_proves_no_absence,
    links::recovery_hides_the_replaced_objects,
    links::unrelated_recoveries_need_a_checkpoint,
    links::lost_links_are_errors_until_they_are_written_again,
    snapshots::snapshots_share_chunks_and_follow_the_lineage,
    snapshots::new_archive_gets_the_states_and_the_accepted_expiry_of_another,
    snapshots::damaged_snapshot_is_passed_over_until_it_is_written_again,
    nodes::node_prunes_only_what_it_has_read_back_from_every_archive,
    nodes::defective_object_permits_no_pruning_until_a_writer_replaces_it,
    nodes::writer_mends_an_archive_from_another,
    nodes::second_writer_adds_no_copy_and_continues_alone,
    nodes::archive_of_another_log_or_cluster_is_neither_claimed_nor_written,
    nodes::nothing_is_pruned_without_the_epoch_proofs,
    nodes::writer_continues_an_archive_after_a_recovery,
    nodes::wiped_node_states_absence_only_from_objects_that_it_has_verified,
    nodes::checked_reads_name_exactly_the_holes_that_may_overlap,
    nodes::object_of_retired_keys_proves_no_absence,
    locations::only_an_empty_location_becomes_an_archive,
);
